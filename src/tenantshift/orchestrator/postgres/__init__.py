"""The orchestrator's services that only PostgreSQL fleets use."""
