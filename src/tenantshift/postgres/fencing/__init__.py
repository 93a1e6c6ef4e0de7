"""Closes databases to clients, and stops their writes."""
