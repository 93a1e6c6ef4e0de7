# grants-1 and 2: One tenant's owner blocked the moves of others

**Found by** the `grants` tester, a model, in the follow-up to [access-16](access-16-revoked-login.md). A role was created before its tenant. Its `DROP`
after a deletion, or a `NOLOGIN` that was undone, then refused the moves of the tenants that `PUBLIC` can read.

**Cause.** The role stayed in `tenantshift.public_logins` once it owned a database. An undone revocation counted again when an agent disabled the role.

**Fix.** A database's owner and a role that an agent tracks leave that table. A role that can log in when its tenant leaves loses its revocations.

**Test.** `test_login_that_becomes_another_tenants_owner_blocks_no_move` in tests/postgres/access/test_revocations.py.

**Outcome.** The [stateless check](../../design/connect-boundary.md) removed that table.
