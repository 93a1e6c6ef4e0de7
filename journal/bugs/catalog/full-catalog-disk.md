# A full disk stops the SQLite catalog

Found by a model that read the journal's stated limits.

**Symptom.** The process exited, so routes could not be looked up, and its message suggested corruption.

**Cause.** Every SQLite error ended the boot.

**Fix.** `SQLITE_FULL` comes from a write, not from a sync, so nothing was committed. The group is rolled back and
refused as unavailable, and reads continue.

**Cost and remainder.** A stand-in member on a copy-on-write file system still exits when its WAL cannot be
overwritten. Only reserved space could prevent that, and a snapshot can take any reserve. A member that kept running
could not hand a tenant off either: without a durable record, it would serve its copy again after a restart.

**Test.** `tests/faults/test_catalog_stores.py`: `test_sqlite_serves_reads_on_a_full_disk_and_writes_again_later`.
