# cutover-3: A tablespace at a mount point stopped every agent

**Found by** the `cutover` tester, a model. After a restart no agent served, so no tenant was admitted.

**Cause.** The measurement of a database listed every directory of each tablespace, including root's `lost+found`.

**Fix.** It lists only the directory of the running version.

**Test.** `test_tablespace_with_an_unreadable_directory_stops_no_agent` in tests/postgres/instance/test_tablespace_directories.py.
