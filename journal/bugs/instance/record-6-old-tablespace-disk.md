# record-6: A standby with an old or empty tablespace was promoted

**Found by** the `record` tester, a model. The standby's data directory was intact, so it streamed and counted as healthy.
After its promotion, the tablespace's rows were missing.

**Cause.** Every check compared WAL positions. Recovery and `pg_rewind` repair only the pages that recent WAL names.

**Fix.** Once a second and after a shutdown, the supervisor advances a counter in each location, and then records it beside the
data directory. A counter that is neither the recorded one nor the next forbids a start or a rewind, and stops a running instance.
It then counts as damaged, and is cloned. A single instance exits. The file is beside the `PG_*` directory, because a file
inside it would fail `DROP TABLESPACE`.

Storing the last checkpoint's position instead would be exact. It was rejected: a crash right after a checkpoint would make an intact disk look old.

**Cost and remainder.** With tablespaces, one synced write a second on each disk. A disk from the last second before a crash,
or from while the supervisor was paused, passes. It lacks rows only if a checkpoint ended in that time.

**Failed attempt.** An experiment, since removed, compares the pages that the WAL names between the stamp's checkpoint and the last one. It finds
that disk, but also rejects an intact one after a crash that follows a rollback: PostgreSQL empties a new table's file before it writes the abort record.
The checkpoint may also have removed that WAL.

`status` at first showed only a missing instance, because no agent can see the cause. On that instance's host it now asks the
supervisor (`test_up_names_a_tablespace_that_all_instances_lack`). The admin API and other hosts still lack the cause.

**Test.** `test_instance_with_a_replaced_tablespace_is_cloned` and `test_single_instance_does_not_start_without_its_tablespace`
in tests/postgres/instance/test_tablespace_directories.py.

**Outcome.** Fixed. The stamp's record names the last checkpoint, and a false alarm costs only a clone. See [the design](../../design/crashed-primary-wal.md).
