# core-12: A replaced member never catches up

Found by a model that tested the stand-in's core.

**Symptom.** Its memory grew past 1 GiB, and it began its copy again after each snapshot.

**Cause.** An incomplete copy's changes accumulated, each checkpoint rewrote them, and the member fell behind the log.
A pull could not resume inside a table.

**Fix.** A member outside `in_sync` discards such changes above 64 MiB, and fetches them with the files. A member in
`in_sync` keeps them, because it may have the last intact copy. Pulls resume (core-7).

**Cost and remainder.** The member rejoins only if it can copy faster than the tenant's files change.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`: `test_only_a_member_outside_in_sync_discards_changes`.
`tests/unit/dbserver/test_nonconverging_copies.py` has an expected failure for the remainder.
