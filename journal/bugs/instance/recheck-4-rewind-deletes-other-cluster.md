# recheck-4: A rewind deleted another cluster's tablespace

**Found by** the `recheck` tester, a model. A cluster of another major version shared a location, and lost its table after a failover.

**Cause.** `pg_rewind` deletes everything in a location that the source's location lacks.

**Fix.** If a location has any entry besides this cluster's directory and the supervisor's files, an approved rewind is marked as
incomplete before it runs. It then changes nothing, and the instance is cloned, which replaces only its own directory.

**Cost.** Such an instance needs a full copy after it has diverged. That includes a location with root's `lost+found`. An exception for
it would gain nothing: `pg_rewind` itself fails there with "Permission denied". A subdirectory of the mount point avoids both.

**Remainder.** A rewind still copies other files from the source's location. They take space, and turn later rewinds into clones.

**Test.** `test_failover_keeps_another_clusters_directory` in tests/postgres/instance/test_tablespace_directories.py.
