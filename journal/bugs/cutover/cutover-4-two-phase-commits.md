# cutover-4: A tenant with steady two-phase commits never moves

**Found by** the `cutover` tester, a model. Every cutover of a tenant that always had a prepared transaction through PgBouncer
timed out, and the move rolled back. Nothing was lost.

**Cause.** The fence waits for the tenant's prepared transactions. To PgBouncer, `PREPARE TRANSACTION` ends a transaction and
`COMMIT PREPARED` starts another, so the cutover's pause holds the statement that the fence awaits.

**Fix for session pooling.** A cutover disconnected a client between its two statements, and left its transaction prepared. A backend now
counts as busy if its last statement was `PREPARE TRANSACTION` and its database has a prepared transaction, so its client runs until it has resolved it.

**Not fixed for transaction pooling.** The error names the remedy: suspend two-phase commits for the move. These designs were considered, and none is implemented:

- PgBouncer cannot release one kind of statement, and repeated short pauses release the next `PREPARE TRANSACTION` too.
- Delaying new transactions in PostgreSQL instead lets them occupy the pool that `COMMIT PREPARED` needs.
- Stopping clients one by one, as for sessions, [commits half of a pipelined batch](../pgbouncer/connector-4-idle-linked-client.md).
- The agent must not resolve the transaction, because only its coordinator knows the outcome.
- Carrying it to the target needs its uncommitted changes and its locks. The copy reads only committed rows.

No way of pausing fixes every case. A coordinator that prepares each transaction before it commits the previous one always has a
prepared transaction, however its statements are delayed. Independent clients, as in the test, would need a pooler that holds `BEGIN`
and passes `COMMIT PREPARED`.

**Test.** `test_tenant_with_steady_two_phase_commits_moves` in tests/postgres/known_issues/test_open_bugs.py.
`test_sessions_finish_their_two_phase_commits_before_a_cutover` in tests/postgres/cutover/test_dependent_sessions.py shows the fix.

**Outcome.** The [gateway](../../design/gateway-data-plane.md) lets the statement after `PREPARE TRANSACTION` pass a pause in both pool modes, for 0.5 s.
