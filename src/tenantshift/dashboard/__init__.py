"""Static assets of the dashboard."""
