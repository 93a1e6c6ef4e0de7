"""The agent's stored state: the ledger, its migrations and the names of copies."""
