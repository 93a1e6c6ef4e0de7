# rotation-1: PgBouncer's route returned to a superseded primary

**Found by** a tester of finished fixes, a model. A primary and its agent were cut off from all but PgBouncer's host, and the asynchronous
standby was promoted. A tenant was created, and then the new primary crashed. PgBouncer read old rows from the old one.

**Cause.** The fix of [runbook-4](../failover/runbook-4-routes-of-a-lost-history.md). The new primary's agent answered that it did not serve,
so no agent had the stored route, and the catalog confirmed only the server and the epoch.

**Fix.** Only a directory from the agent that the catalog names as primary can replace a later route.

The same happened if no orchestrator ran during the promotion, because the catalog then still named the old agent. So an agent answers that it does not
serve only if it sees its peer serve the latest generation that it knows. Otherwise it counts as silent.

**Cost.** The RPC error code `primary_unreachable`. A restored server's route waits until its agents reach each other.

**Test.** tests/postgres/pgbouncer/test_superseded_routes.py.
