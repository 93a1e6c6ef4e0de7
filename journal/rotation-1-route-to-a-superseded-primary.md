# rotation-1: PgBouncer's route returned to a superseded primary

**Found by** a tester of finished fixes, a model. A primary and its agent were cut off from all but PgBouncer's host, and the asynchronous
standby was promoted. A tenant was created, and then the new primary crashed. PgBouncer read old rows from the old one.

**Cause.** The fix of [runbook-4](runbook-4-routes-of-a-lost-history.md). The new primary's agent answered that it did not serve,
so no agent had the stored route, and the catalog confirmed only the server and the epoch.

**Fix.** Only a directory from the agent that the catalog names as primary can replace a later route.

**Cost.** None. **Remainder**, not reproduced: a promotion that the catalog never learned of leaves the old agent as its primary.

**Test.** tests/postgres/test_superseded_routes.py.
