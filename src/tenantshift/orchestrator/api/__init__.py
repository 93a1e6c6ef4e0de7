"""The admin HTTP API and the dashboard's routes."""
