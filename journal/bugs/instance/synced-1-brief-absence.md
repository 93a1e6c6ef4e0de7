# synced-1: One missed probe erases a former primary with a torn WAL write

**Found by** the tester of the WAL fixes, a model. A lagging standby was paused for 4 s after the promotion, and the new primary then lost its disk.
`force-promotion` left 0 of 20 rows, as before the fix of audit-1.

**Cause.** The fix of [torn-1](torn-1-torn-primary-is-never-cloned.md) cloned that instance without a follower as soon as a peer did not answer.

**Fix.** A primary reports whether its promotion was forced. Only then does an absent peer end the wait for a follower, because the operator has
given it up. Otherwise the instance waits like an intact one that has diverged, and `status` says so. A longer timeout would have proved nothing.

**Cost.** If the only other standby dies between an ordinary promotion and its first streaming, nothing commits until it is started, even empty.
After a forced promotion, the new primary can still have the only copy of recent commits until the clone is complete. A probe's reply has a new optional field.

**Test.** `test_primary_with_a_torn_write_is_kept_while_a_standby_is_briefly_paused` and
`test_torn_wal_is_replaced_without_a_follower_only_after_a_forced_promotion` in tests/postgres/instance/test_torn_wal.py.
The remainder after a forced promotion is an expected failure there. Removing it needs a clone beside the old data.
So is the outage, in `test_commits_resume_if_the_other_standby_dies_before_it_follows`.

**Outcome.** Both remainders are fixed. Without a follower, the instance is cloned beside its old data. See [the design](../../design/crashed-primary-wal.md).
