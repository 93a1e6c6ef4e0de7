# pooler-1: A session-pooled tenant whose transactions use two connections does not move

**Found by** the tester of the PgBouncer fixes, a model. Eight workers each queried a second connection inside a transaction.
The move rolled back after seven stalls of 1.3 s.

**Cause.** The fix of connector-3 stops each idle client, and sends `RECONNECT` only once no transaction is open. Here a transaction waits for a stopped client.

**Open, without an attempt.** That fix stays, because connector-3 was worse: statements that had failed could commit.

**Test.** tests/postgres/test_dependent_sessions.py, an expected failure.
