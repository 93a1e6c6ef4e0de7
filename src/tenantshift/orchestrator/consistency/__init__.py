"""Compares the catalog's records with the servers' state."""
