"""Records what clients observe and checks that history against the product's promises.

This package uses only the public interface (CLI, HTTP APIs, `cluster.json`, data directories) and
imports nothing else from `tenantshift`, so a bug in the product cannot hide itself in the checker.
"""
