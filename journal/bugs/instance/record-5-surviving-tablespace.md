# record-5: An instance whose tablespace outlived its data directory was never cloned

**Found by** the `record` tester, a model. `pg_basebackup` failed without end, as it did for a location with `lost+found`.

**Cause.** `pg_basebackup` needs an empty location. Only the lost data directory had recorded that the files there were this instance's.

**Fix.** The [stamp](record-6-old-tablespace-disk.md) beside a tablespace's directory names the instance and its system identifier.
A clone, which starts only from a primary with all commits, erases a directory that has only this instance's stamp. It writes to a
staging directory inside the location, and the first start moves that into place. So other files are no obstacle, and
Patroni's cleanup after a failed clone cannot delete them.

**Remainder.** A directory with no stamp, or with another instance's, may be someone's only copy. The clone then waits, and logs its path.

**Test.** `test_standby_that_has_lost_only_its_data_directory_is_cloned` and `test_clone_keeps_a_directory_of_an_unknown_instance`
in tests/postgres/instance/test_tablespace_directories.py.
