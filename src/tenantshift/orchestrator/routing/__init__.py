"""Serves routes to routers: lookups and the route feed."""
