# core-2: A primary that cannot flush is never replaced

Found by a model that tested the stand-in's core.

**Symptom.** With only the primary's disk full, every write got 503 without limit, and the server stayed healthy.

**Cause.** Only a failed checkpoint counted as a storage problem. With small rows, the memory limit stopped the writes
before a checkpoint was due.

**Fix.** A flush that is needed and has failed for 2 s is a storage problem too, whatever its error. The primary is
replaced, a standby leaves `in_sync`, and the member's report has the cause. A slow flush does not count, because a
busy machine must cause no failover.

**Cost and remainder.** None.

**Test.** `tests/faults/test_member_disks.py`: `test_primary_that_cannot_flush_is_replaced`.
