"""The workflows of moves, tenants and servers. They run on `orchestrator.engine`."""
