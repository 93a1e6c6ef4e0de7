# client-1: A PgBouncer that starts during a cutover rejects the tenant's logins

**Found by** the tester of the clients, a model, after 3 of 8 restarts of a PgBouncer's supervisor under continuous moves. Until the cutover ends,
logins get `is not currently accepting connections`, then `does not exist`. libpq tries no other PgBouncer. Nothing is lost.

**Cause,** by reading. A cutover skips a PgBouncer that refuses connections, and a new supervisor has no pauses. The source lists its frozen copy as
active, so `follow_missed_moves` does not follow it.

**No fix was tried.** The source would have to report its open cutovers to a starting supervisor.

**Test.** `test_pgbouncer_that_starts_during_a_cutover_delays_logins` in tests/postgres/known_issues/test_open_outage_bugs.py is an expected failure.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md): a login waits at the source for the cutover's end. Test: tests/postgres/gateway/test_starts.py.
