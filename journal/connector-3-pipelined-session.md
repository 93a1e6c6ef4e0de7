# connector-3: A cutover ended a pipelining session during its transaction

**Found by** the `connector` tester, a model. With session pooling, a client that sent a second batch before the reply to its first got
"database configuration changed". A `COMMIT` in that batch still took effect afterwards.

**Cause.** The cutover sent `RECONNECT` first. PgBouncer ends a session after any `ReadyForQuery`, also while the next batch runs.

**Fix.** The supervisor first stops each client whose backend is outside a transaction, and sends `RECONNECT` once two samples find all of them so.
A backend that waits for an advisory lock does not count, because an idle session can hold that lock until it is disconnected.

**Cost.** Two more requests to the agent in the pause. Idle sessions wait for the busy ones, but stay connected if the cutover gives up.

**Remainder.** The old behaviour remains for a pipelined wait for an advisory lock, a server on a Unix socket, and a supervisor without `CAP_SYS_PTRACE`.

**Test.** `test_session_keeps_its_pipelined_transaction_while_a_cutover_waits` in tests/postgres/test_pooled_clients.py, and the test after it.
