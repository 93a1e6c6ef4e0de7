# access-16: A revoked login returns with its tenant

Found by a model that tested access control.

**Symptom.** A role with access through `PUBLIC` got `NOLOGIN`. The tenant moved back, and the role read it with its
former password.

**Cause.** A move compared only roles that could log in on the source. It knew nothing of a dropped role, and never
compared the password of one that was not seen connecting.

**Fix.** A listed or observed role stays one of the tenant's roles without `LOGIN`. And `tenantshift.role_history`
stores a digest of each role's hash when the tenant arrives. Once no login role matches a digest, it counts as revoked,
and moves carry it. If `PUBLIC` can use the tenant's data, a target where that hash still logs in is refused. `tenant
roles --exclude` accepts it.

**Rejected.** Comparing the two servers' hashes would refuse a monitoring role with its own password on each. Changing
the target's role could lock out a use that no catalog shows.

**Remainder.** A login that was dropped before this version, or before the tenant's first move, has no digest. Refusing
every login that the source lacks would refuse each server's own roles. `tests/postgres/access/test_open_bugs.py` shows it.

**Test.** `tests/postgres/access/test_revocations.py` and `test_role_changes.py`.
