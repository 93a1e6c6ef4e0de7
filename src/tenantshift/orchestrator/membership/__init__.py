"""Watches the members of each server, and replaces failed primaries."""
