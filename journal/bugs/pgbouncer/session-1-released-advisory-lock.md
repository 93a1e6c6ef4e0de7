# session-1: A cutover released an advisory lock while its holder's transaction ran

**Found by** the tester of the session pooling fixes, a model. Two jobs each took `pg_advisory_lock(1)` on one connection, and incremented a counter
in a transaction of 3.5 s on another. In 4 of 4 moves both ran at once: 8 increments were acknowledged, and the counter was 4.

**Cause.** The fix of [pooler-1](pooler-1-dependent-sessions.md) terminated an idle holder that had a waiter or a queued statement. The cutover then gave up
on the holder's transaction, which committed.

**Fix.** A queued statement no longer ends a session that holds an advisory lock. A holder is terminated only once every other session of its PgBouncer
is idle or waits for an advisory lock. All idle sessions end with it, so that its job cannot continue on another of them if the cutover still gives up.

**Cost.** A tenant does not move while some transaction always waits for a statement of a session that holds an advisory lock.

**Test.** `test_session_keeps_its_advisory_lock_while_a_transaction_is_open` and `test_lock_holders_other_session_ends_with_its_lock`
in tests/postgres/cutover/test_dependent_sessions.py and test_lock_holders.py.
