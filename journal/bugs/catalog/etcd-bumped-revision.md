# A restore with `--bump-revision` goes unnoticed

Found by a model that reviewed the catalog, by reading.

**Symptom.** After an existing etcd was restored with `--bump-revision --mark-compacted`, a running orchestrator kept
its boot, and committed to the old data.

**Cause.** It looked only for a lower revision or another cluster ID. Such a restore has neither.

**Fix.** Each transaction also reads one key at the last revision that the orchestrator saw. etcd refuses the whole
transaction if that is compacted or in the future, and the orchestrator then starts a new boot.

**Cost and remainder.** One more key read per transaction. An orchestrator that was cut off for longer than etcd's
compaction retention starts a new boot needlessly. The test imitates the restore with an old directory, writes and a
compaction; `etcdutl` was not run.

**Test.** `tests/faults/test_existing_etcd.py`: `test_restore_with_a_higher_revision_ends_the_boot`.

**Outcome.** The read inside a commit made a cluster's members diverge, and was [replaced](../../design/existing-etcd.md).
