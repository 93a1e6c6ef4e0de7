"""Detecting an old or empty catalog, and rebuilding it from the servers."""
