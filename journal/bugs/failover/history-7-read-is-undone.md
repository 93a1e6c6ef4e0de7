# history-7: Clients read a row that a promotion removed

**Found by** the `history` tester, a model. A `PostgresClient` writer timed out in its commit. Other clients read its row
without an error, and the next promotion removed it.

**Cause.** psycopg answers a task's cancellation with a cancel request. That ends the wait for the standbys, and makes the
commit visible. A library block was also confirmed only at its start.

**Fix.** A cancellation during the commit only disconnects, so the row stays invisible until a quorum has it. Each block
is [confirmed at its end](history-15-superseded-read.md).

**Remainder.** `pg_cancel_backend`, `pg_terminate_backend` or a direct client's cancel request still make such a commit
visible to PgBouncer's clients for the rest of the lease. See [cancelled commits](../../design/cancelled-commits.md#what-remains).

**Test.** `test_commit_that_the_library_abandons_stays_invisible_without_its_quorum` in tests/postgres/failover/test_lost_commits.py,
and an expected failure for `pg_cancel_backend`.
