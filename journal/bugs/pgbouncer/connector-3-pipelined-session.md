# connector-3: A cutover ended a pipelining session during its transaction

**Found by** the `connector` tester, a model. With session pooling, a client that sent a second batch before the reply to its first got
"database configuration changed". A `COMMIT` in that batch still took effect afterwards.

**Cause.** The cutover sent `RECONNECT` first. PgBouncer ends a session after any `ReadyForQuery`, also while the next batch runs.

**Fix.** The supervisor first stops each client whose backend is outside a transaction, and sends `RECONNECT` once two samples find all of them so.
An idle session that a transaction may wait for, as for its advisory lock, is [terminated first](pooler-1-dependent-sessions.md).

**Cost.** Two more requests to the agent in the pause. Idle sessions wait for the busy ones, but stay connected if the cutover gives up.

**Remainder.** The old behaviour remains for a supervisor without `CAP_SYS_PTRACE`, which cannot stop a client.
A server on a Unix socket was listed here too, but its test passes.

**Test.** `test_session_keeps_its_pipelined_transaction_while_a_cutover_waits` and `test_session_keeps_its_pipelined_wait_for_an_advisory_lock`
in tests/postgres/pgbouncer/test_pooled_clients.py and test_lock_holders.py. `test_session_keeps_its_pipelined_batch_without_cap_sys_ptrace` in tests/postgres/known_issues/test_open_outage_bugs.py shows the remainder.

**Outcome.** The [gateway](../../design/gateway-control-plane.md) sees each message, so it needs no `CAP_SYS_PTRACE` to find the end of a batch.
