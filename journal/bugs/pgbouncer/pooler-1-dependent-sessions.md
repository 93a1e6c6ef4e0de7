# pooler-1: A session-pooled tenant whose transactions use two connections does not move

**Found by** the tester of the PgBouncer fixes, a model. Eight workers each queried a second connection inside a transaction.
The move rolled back after seven stalls of 1.3 s.

**Cause.** The fix of connector-3 stops each idle client, and sends `RECONNECT` only once no transaction is open. Here a transaction waits for a stopped client.

**Fix.** While transactions are open, the agent terminates a backend that has been idle for 0.1 s with its client stopped, if that client
has sent a statement. The holder of an advisory lock [ends later](session-1-released-advisory-lock.md). The transaction that needs it then fails in the application, and rolls back.
An earlier `RECONNECT` was rejected: it cannot be limited to some sessions, so it would again end a pipelined batch after a `COMMIT`.

Four such workers ran with three pipelines, four users of an advisory lock and three clients with long transactions. All 14 moves succeeded,
with one repeated cutover, and the table had exactly the 13,818 acknowledged rows.

**Cost.** Such a session gets SQLSTATE 57P01, also if the cutover then gives up. Other idle sessions stay connected.
`GetBusyBackends` and `EndIdleBackends` replace the request `ListBusyBackends`. Between mixed versions, the supervisor sends `RECONNECT` at once.

**Test.** `test_tenant_whose_transactions_use_two_sessions_moves` in tests/postgres/cutover/test_dependent_sessions.py.

**Outcome.** The [gateway](../../design/gateway-data-plane.md) lets the second session run its statement during the pause, and disconnects nobody for it.
