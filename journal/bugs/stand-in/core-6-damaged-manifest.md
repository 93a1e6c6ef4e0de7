# core-6: One damaged manifest stops every tenant

Found by a model that tested the stand-in's core.

**Symptom.** With one replica, all writes got 503 for good.

**Cause.** The damaged copy's changes could not be flushed, and took the whole shared limit.

**Fix.** It counts as delayed; see core-4.

**Cost and remainder.** Its changes, up to 32 MiB, stay in every checkpoint until the tenant is deleted.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`:
`test_copy_that_is_not_flushed_holds_only_its_own_writes[damaged]`.
