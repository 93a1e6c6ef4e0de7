"""Adapters of the catalog store interface."""
