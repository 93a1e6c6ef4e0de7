"""Moves per-tenant databases between database servers."""
