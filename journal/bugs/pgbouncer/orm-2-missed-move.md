# orm-2: A restarted PgBouncer answered that a moved tenant does not exist

**Found by** the `orm` tester, a model. For up to 0.2 s after a start, clients got `database "acme" does not exist` if the
tenant had moved while that PgBouncer was down.

**Cause.** PgBouncer served its stored routes until a sidecar had sent the current ones.

**Fix.** Before it starts PgBouncer, the supervisor asks each stored server for its tenants, and follows the redirects of
those that have left. Waiting for a sidecar was rejected, because PgBouncer must also start without one.

**Follow-up.** A source that is down or rebuilt gives no redirect. The supervisor now also asks the orchestrators, whose addresses it stores
with its routes.

**Cost and remainder.** A start takes up to 1 s longer, if an agent or every orchestrator is silent, and reads each of its routes from the catalog.
A route that is not found by then stays until a sidecar replaces it. So the error still appears if neither the source nor an orchestrator answers,
or the target's agents do not.

**Test.** tests/postgres/pgbouncer/test_missed_moves.py. Its case with a stopped source and orchestrator is an expected failure.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md), which stores no routes, and denies a tenant only on the catalog's word. Test: tests/postgres/gateway/test_starts.py.
