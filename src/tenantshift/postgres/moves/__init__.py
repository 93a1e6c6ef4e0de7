"""The PostgreSQL driver's side of the handoff protocol."""
