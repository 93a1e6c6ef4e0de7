# closing-2: A cutover releases a job's advisory lock while its transaction waits for a second one

**Found by** the tester of the session fixes, a model. The cutover gave up, and two jobs ran at once: six acknowledged increments wrote 1, 1, 2, 2, 3, 3.

**Cause.** All idle sessions end once the others wait for advisory locks. PostgreSQL does not know that a waiter and a holder belong to one job.

**Open, without an attempt.** Ending only the blocker brings back a case of session-1. Ending none while two idle sessions hold locks is left to try,
but a tenant with a permanent waiter, as in a leader election, could then never move. By reading, a transaction on a direct connection
or through another PgBouncer outlives its job's lock too.

**Test.** An expected failure in tests/postgres/test_dependent_sessions.py.
