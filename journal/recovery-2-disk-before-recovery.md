# recovery-2: A disk from before a catalog rebuild overwrites the catalog

Found by a model that tested the recovery tools.

**Symptom.** After a point-in-time recovery, a deleted tenant was live again, and one that had arrived later got
404.

**Cause.** Any other catalog identity on a server counted as proof that the catalog was old. The rebuild then
trusted the old disk.

**Fix.** A recovery records the revision at which each server adopted its identity. Revisions continue across
recoveries, so a lower one is an old disk: it adopts the identity again, and is fenced and repaired like any
other. A rebuild also keeps a placement whose server has never had the copy, as `missing_copy`.

**Cost and remainder.** A catalog that an earlier release rebuilt lacks that revision until its next rebuild. If
the catalog and a server are both old, a deleted tenant can still return: only those two disks recorded the deletion.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`.
