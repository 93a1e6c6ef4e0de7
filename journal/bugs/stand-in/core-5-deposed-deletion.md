# core-5: A deposed primary exceeds its file budget

Found by a model that tested the stand-in's core.

**Symptom.** A primary that was paused during a deletion reached 10,019 inodes of 6,000.

**Cause.** Only deletions that had started on a standby blocked the creation of files.

**Fix.** All running deletions block it once the member stops serving.

**Cost and remainder.** None.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`:
`test_deposed_primary_finishes_its_deletion_before_it_creates_files`.
