# logins-3: A role that was dropped after a rotation read its tenant again

**Found by** the `logins` tester, a model. The role had access through `PUBLIC`, and the tenant moved back.

**Cause.** The [history](access-16-revoked-login.md) had only the digest from the tenant's arrival. The earlier server had a later hash.

**Fix.** A role that could log in on the tenant's server, and no longer can, is revoked with any hash.

**Rejected.** Recording each new hash: a rotation gives each server its own salt.

**Cost.** An unrelated login of that name on the target also refuses the move, until `tenant roles --exclude`.

**Test.** `test_login_that_is_revoked_after_a_rotation_blocks_the_return` in tests/postgres/access/test_revocations.py.

**Outcome.** The [stateless check](../../design/connect-boundary.md) replaced the history.
