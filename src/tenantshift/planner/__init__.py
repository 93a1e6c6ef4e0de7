"""Placement and scheduling decisions as pure functions."""
