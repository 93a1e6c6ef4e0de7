"""Catalog records, admission control and store adapters."""
