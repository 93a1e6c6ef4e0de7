"""Decides which instance is the primary, and whether its data is current."""
