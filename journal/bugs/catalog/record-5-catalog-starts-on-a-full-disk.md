# record-5: A catalog on a full disk advised moving its directory away

Found by the `record` tester, a model.

**Symptom.** The SQLite catalog exited at its start with "disk I/O error" and the remedy for a corrupt file.

**Cause.** SQLite cannot create its shared-memory file, and does not report that as `SQLITE_FULL`.

**Fix.** After an operational error with less than 1 MiB free, the message says to free space and keep the files.

**Cost and remainder.** None. The process still needs that space to start.

**Test.** `test_sqlite_that_starts_on_a_full_disk_names_that_cause` in `tests/faults/test_catalog_stores.py`.
