# audit-1: A torn WAL write counted as the one bad disk

**Found by** the `audit` tester, a model. The power failed during a primary's WAL write, and its synchronous standby returned with an
old disk. The lagging standby was promoted and the primary was erased, with 20 commits. With an empty disk instead, nobody was promoted.

**Cause.** Since [pgfault-13](pgfault-13-damaged-wal.md), any invalid record before the end of the last written page was damage. But a power
loss keeps any subset of the sectors that were not flushed. The promotion rule counts one damaged instance as a witness without its position.

**Fix.** If the WAL is valid up to the checkpoint and the stored flush position, the instance reports where it ends. It is a witness only for
a candidate that has as much, and is erased only once a standby follows the new primary. It starts if it is ahead of its peers, and too few of
them have kept running to be sure of every commit. Otherwise it is still cloned, because damage looks the same.

**Cost.** In that last case, a record that was really damaged after the stored position is taken for the end of the WAL, and the new primary can have
uncommitted changes. That position is up to 0.5 s old; see [torn-3](torn-3-unsynced-flush-position.md).
[torn-1](torn-1-torn-primary-is-never-cloned.md) and [torn-2](torn-2-damage-passes-for-a-torn-write.md) narrowed this fix.

**Test.** tests/postgres/instance/test_torn_wal.py, tests/unit/postgres/test_witness_rules.py and
`test_invalid_record_may_be_torn_only_after_the_stored_flush_position` in tests/postgres/instance/test_wal_damage.py. The remainder is an expected failure in tests/postgres/known_issues/test_open_bugs.py.

**Outcome.** Fixed. A crashed primary always reports its valid WAL, which a standby copies, so nothing distinguishes torn from damaged WAL. See [the design](../../design/crashed-primary-wal.md).
