# torn-1: After `force-promotion`, a torn former primary was never cloned

**Found by** the `tdisks` tester, a model. Three instances lost power, the primary's last WAL write was torn, and one standby did not return.
The operator forced the promotion of the other, which then committed nothing, because it had no synchronous standby.

**Cause.** Since [audit-1](audit-1-torn-wal-write.md), such an instance was erased only once a standby had followed the new primary. It was the only one that could.

**Fix.** It waits for a follower only while all instances answer. Otherwise it is cloned like any damaged instance.
[synced-1](synced-1-brief-absence.md) limited this to forced promotions.

**Cost.** While an instance is absent, the new primary can have the only copy of recent commits until the clone is complete.
A forced promotion also gives up commits that only the torn instance and absent ones have. Both were so before audit-1.

**Test.** `test_primary_with_a_torn_write_is_cloned_while_the_other_standby_is_absent` in tests/postgres/instance/test_torn_wal.py.

**Outcome.** The wait for a follower is gone, because a clone keeps the old data until it is complete. See [the design](../../design/crashed-primary-wal.md).
