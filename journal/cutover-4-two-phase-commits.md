# cutover-4: A tenant with steady two-phase commits never moves

**Found by** the `cutover` tester, a model. Every cutover of a tenant that always had a prepared transaction through PgBouncer
timed out, and the move rolled back. Nothing was lost.

**Cause.** The fence waits for the tenant's prepared transactions. To PgBouncer, `PREPARE TRANSACTION` ends a transaction and
`COMMIT PREPARED` starts another, so the cutover's pause holds the statement that the fence awaits.

**Not fixed.** The error names the remedy: suspend two-phase commits for the move. These designs were considered, and none is implemented:

- PgBouncer cannot release one kind of statement, and repeated short pauses release the next `PREPARE TRANSACTION` too.
- Delaying new transactions in PostgreSQL instead lets them occupy the pool that `COMMIT PREPARED` needs.
- The agent must not resolve the transaction, because only its coordinator knows the outcome.
- Carrying it to the target needs its uncommitted changes and its locks. The copy reads only committed rows.

No way of pausing fixes every case. A coordinator that prepares each transaction before it commits the previous one always has a
prepared transaction, however its statements are delayed. Independent clients, as in the test, would need a pooler that holds `BEGIN`
and passes `COMMIT PREPARED`.

**Test.** `test_tenant_with_steady_two_phase_commits_moves` in tests/postgres/test_open_bugs.py, an expected failure.
