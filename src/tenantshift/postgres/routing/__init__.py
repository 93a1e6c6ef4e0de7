"""Tells routers where each database is, and who may log in."""
