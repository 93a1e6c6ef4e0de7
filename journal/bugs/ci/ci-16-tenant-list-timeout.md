# ci-16: The tests allowed a tenant list exactly the time that a silent agent adds to it

**Found by** CI, in tests/postgres/pgbouncer/test_superseded_routes.py, and traced by a model. For 180 s, each `GET /v1/tenants` timed out at both orchestrators.

**Cause.** The tests were wrong. An orchestrator waits 3 s for a silent agent's sizes and 2 s for its connection details, and then lists the tenant without
them. That took 5.04 s, and the tests' client gave up after 5 s, a limit that no document promises. The test usually passed because a request that shares an
earlier connection attempt fails sooner, and the list then takes 3 s.

**Fix.** `Cluster.get_tenants` retries with a timeout of 20 s. Its first attempt keeps 5 s, so that a paused orchestrator delays no test more than before.
No assertion changed.

**Test.** tests/postgres/adoption/test_tenant_listing.py, which pauses the agents.
