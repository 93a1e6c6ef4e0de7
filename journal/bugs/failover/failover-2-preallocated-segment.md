# failover-2: A preallocated WAL segment made an intact primary look damaged

**Found by** a model, in an experiment for [pgfault-13](../instance/pgfault-13-damaged-wal.md). The check of a crashed primary's intact WAL failed with
"WAL segment size must be a power of two". Such an instance does not start until it is cloned, and a standby that accepts no connection reports no position.

**Cause.** `pg_waldump` takes the segment size from the first file that the directory lists. A segment that a checkpoint has preallocated has only zeros.

**Fix.** If there is such a file, `pg_waldump` gets a temporary directory with links to the others. A zeroed segment that recovery needs is then missing,
which still counts as damage. Naming the segments as arguments was rejected, because that also limits where a record may end.

**Cost.** One read of each segment's header.

**Test.** `test_preallocated_segments_are_no_damage` in tests/postgres/instance/test_wal_damage.py.
