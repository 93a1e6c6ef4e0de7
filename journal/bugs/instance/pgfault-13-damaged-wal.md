# pgfault-13: Damaged WAL hid a divergence

**Found by** the `pgfault` tester, a model. An uncommitted DELETE took effect on a former primary.

**Cause.** Its pages were ahead of its valid WAL, so it was not rewound.

**Fix.** Before a crashed primary starts, `pg_waldump` must reach its last written page; otherwise it is
cloned. An invalid record in that last page counts too. WAL whose end is zeroed looks like WAL that was never
written, so a primary's supervisor stores the flushed position twice a second, and `pg_waldump` must reach that too.
Cost: one more read of the WAL since the checkpoint.

**Remainder.** Zeros only after the last stored position are not found.

**Failed attempt.** An experiment, since removed, compares the pages of recently modified files with the WAL's end. It finds the zeroed WAL,
but also rejects an intact primary that crashed during `CREATE INDEX`, which writes pages before their WAL. Only `pg_class` shows that such a file is
uncommitted, and that needs the start. The scan also took about 1 s for 0.5 GB of modified files, at every crash, and a power loss can keep a
page without its file's modification time. Cloning every crashed primary would cost a full copy for each ordinary crash.

**Test.** `test_old_primary_whose_pages_are_ahead_of_its_damaged_wal_is_cloned` in
tests/postgres/instance/test_clones.py, and tests/postgres/instance/test_wal_damage.py.

**Outcome.** The stored flush position is gone: a crashed primary rejoins by the page check and a rewind, or by a clone. A remainder needs a primary whose WAL no standby can replay. See [the design](../../design/crashed-primary-wal.md).
