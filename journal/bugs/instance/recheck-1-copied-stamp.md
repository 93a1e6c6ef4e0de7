# recheck-1: A rewound instance was not cloned after it lost its data directory

**Found by** the `recheck` tester, a model. The clone waited, because "another instance may use" its tablespace.

**Cause.** `pg_rewind` copies a tablespace's whole location, with the source's [stamp](record-5-surviving-tablespace.md).

**Fix.** The approval of a rewind records the stamps of the peers that report other directories, and the next start deletes those.
The first fix asked the peers only at that start, and missed a source that no longer answered.

**Rejected.** Ignoring peers' stamps before a clone: on a network file system, it could erase another host's directory.

**Cost.** The file `copied-stamps.json`, until that start.

**Test.** `test_rewound_instance_that_loses_its_data_directory_is_cloned` in tests/postgres/instance/test_tablespace_directories.py, and
tests/postgres/transfer/test_copied_stamps.py.
