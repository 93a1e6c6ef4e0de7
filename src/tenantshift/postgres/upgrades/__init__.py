"""Finds what a database would do differently on another major version of PostgreSQL."""
