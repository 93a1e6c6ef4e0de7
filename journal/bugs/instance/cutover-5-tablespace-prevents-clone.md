# cutover-5: A standby with a tablespace could never be cloned again

**Found by** the `cutover` tester, a model. `pg_basebackup` failed on a tablespace that was not empty.

**Cause.** The supervisor erased only the data directory.

**Fix.** It durably lists the `PG_*` directories that the erased data used, or that a clone is about to create, and
deletes them while the data directory is empty. It keeps one that a peer on the same host reports as its own.

`pg_basebackup` also refused a location with other files: see [record-5](record-5-surviving-tablespace.md).

**Test.** `test_standby_with_a_tablespace_is_cloned_again` in tests/postgres/instance/test_tablespace_directories.py.
