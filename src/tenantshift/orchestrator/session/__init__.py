"""Starts the services that run while an orchestrator has a catalog session."""
