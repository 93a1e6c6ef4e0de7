"""Reads and recreates what a database holds besides its rows."""
