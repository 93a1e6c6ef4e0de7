# synced-1: One missed probe erases a former primary with a torn WAL write

**Found by** the tester of the WAL fixes, a model. A lagging standby was paused for 4 s after the promotion, and the new primary then lost its disk.
`force-promotion` left 0 of 20 rows, as before the fix of audit-1.

**Cause.** The fix of torn-1 clones that instance without a follower as soon as a peer does not answer.

**Open, without an attempt.** Requiring a longer absence would narrow this, and delay the recovery of torn-1 by as much.

**Test.** An expected failure in tests/postgres/test_torn_wal.py.
