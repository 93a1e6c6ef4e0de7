# refix-1: An unrelated idle lock holder keeps a session-pooled tenant from moving

**Found by** the tester of the catalog and library fixes, a model. One session held a leader's lock, while workers took turns on another, some through
`pg_advisory_xact_lock` or a function. None of 4 moves succeeded in 30 to 50 s. Before the fix of closing-2, they took about 3 s.

**Cause.** That fix ends idle holders only if each blocks every waiting transaction. To PostgreSQL, the leader looks exactly like a job that waits for a second lock.

**Open.** The fix stays, because a move that waits is better than two jobs that run at once.

**Test.** An expected failure in tests/postgres/cutover/test_dependent_sessions.py.
