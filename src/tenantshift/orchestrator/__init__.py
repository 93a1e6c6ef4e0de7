"""The control plane process: workflows, operations, failover, route feed and admin API."""
