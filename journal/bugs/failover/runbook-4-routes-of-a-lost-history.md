# runbook-4: PgBouncer kept routes that the catalog and the servers had lost

**Found by** the tester of the operator's tools, a model. After the servers were restored and the catalog was lost, PgBouncer never
served a tenant again, also after `restart`, and `status` had no problem.

**Cause.** Its stored route had a higher epoch or generation than the restored copy, and both only ever increased.

**Fix.** A complete listing of the catalog can lower a sidecar's epoch. The supervisor replies with the routes that made it ignore a
directory. The sidecar replaces one if a second directory is still behind it, the catalog names that copy, and no agent of the stored
server has the route. Within one server every agent must answer, since a silent one may serve a promoted standby.

**Failed attempt.** Comparing the route's generation with the catalog's replaced too few, because the agents number theirs separately.

**Cost.** A directory that is behind is fetched every second, with one lookup. A restored server's route waits for both of its agents.

**Test.** `test_pgbouncer_serves_a_tenant_of_restored_servers` in tests/postgres/failover/test_restarted_counters.py.
