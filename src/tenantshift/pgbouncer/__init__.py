"""The sidecar that keeps a PgBouncer in step with the route feed."""
