"""Starts and stops the processes of a fleet file."""
