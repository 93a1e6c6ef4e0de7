# core-4: One compaction stops every tenant's writes

Found by a model that tested the stand-in's core.

**Symptom.** A quiet tenant had no write for 14 s while a table of 1.25 GiB was compacted.

**Cause.** The flusher waited for its whole batch, and one limit of 32 MiB covered all copies' changes.

**Fix.** A copy is *delayed* while its job has run for over 1 s, its flush fails, or it lacks its manifest. Its writes
wait at the old limit. The other copies' limit omits up to 32 MiB of delayed changes, and the flusher goes on with
them. A fair share of one larger limit was rejected, because it would double every checkpoint under overload.

**Cost and remainder.** While a copy is delayed, a member can hold 64 MiB of changes instead of 32.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`: `test_copy_that_is_not_flushed_holds_only_its_own_writes`.
