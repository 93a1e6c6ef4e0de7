# core-9: Deleting rows fills the disk

Found by a model that tested the stand-in's core.

**Symptom.** A compaction used all free space and never released it.

**Cause.** It did not check for space, and truncated its partial copy only after a success.

**Fix.** A table is compacted only if its live rows fit, with 64 MiB or half of the free space to spare. A partial
copy is truncated after ENOSPC, and before the next attempt.

**Cost and remainder.** A table that does not fit keeps its garbage until there is space, or its tenant moves.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`: `test_compaction_that_does_not_fit_leaves_no_partial_copy`.
