# synced-2: While a standby hangs, the stored flush position is 1.5 s old

**Found by** the tester of the WAL fixes, a model. Damage to WAL that was flushed 1.2 s before a power loss passed for a torn write, and left
0 of 20 rows without a problem in `status`. Before the fix of audit-1, they were kept.

**Cause.** The loop that stores the position also waits 1 s for each round of probes.

**Open, without an attempt.** A loop of its own would restore 0.5 s, but no interval removes the window. The fix of audit-1 stays, for the
reason in [torn-3](torn-3-unsynced-flush-position.md).

**Test.** An expected failure in tests/postgres/test_wal_damage.py.
