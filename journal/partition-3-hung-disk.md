# partition-3: A PostgreSQL primary whose disk hangs is not replaced

**Found by** the `partition` tester, a model. With the primary's file system frozen, nothing committed for the 63 s observed. Commits resumed 1 s after the thaw.

**Cause.** Patroni renews the leader lock without a write to that disk.

**Open, without an attempt.** A timeout on a test write would also demote primaries on a slow disk that their standbys share. The supervisor
itself can block on its log, and a process in such a write cannot be killed.

**Test.** `test_primary_whose_disk_hangs_is_replaced` in tests/postgres/test_lost_hosts.py, an expected failure.
