# recheck-1: A rewound instance was not cloned after it lost its data directory

**Found by** the `recheck` tester, a model. The clone waited, because "another instance may use" its tablespace.

**Cause.** `pg_rewind` copies a tablespace's whole location, with the source's [stamp](record-5-surviving-tablespace.md).

**Fix.** The first start after a rewind deletes the stamp of each peer that answers, and reports that it uses other directories.

**Rejected.** Ignoring peers' stamps before a clone: on a network file system, it could erase another host's directory.

**Cost.** One probe of the peers at that start.

**Remainder.** If the source does not answer that probe, its stamp stays. A later clone then waits, and logs the path to remove.

**Test.** `test_rewound_instance_that_loses_its_data_directory_is_cloned` in tests/postgres/test_tablespace_directories.py.
