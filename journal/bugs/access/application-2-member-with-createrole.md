# application-2: A login with `CREATEROLE` regained a revoked membership

**Found by** the tester of applications, a model. The membership was revoked on the tenant's server, and the tenant moved back.

**Cause.** The check of [access-6](access-6-revoked-membership.md) skipped such members. That is right only before version 16, where they can grant themselves any group.

**Fix.** On a later version, the move is refused with the `REVOKE` to run, unless the member has `ADMIN OPTION`.

**Follow-up (application-3 and 6).** Its `INHERIT` and `SET` options were not compared either, so a return restored old ones. A move now sets the source's,
unless another database uses the group there. And a customer's owner with `CREATEROLE` could read an arriving customer through a group of the
same name. An administrator now counts if it owns a database there or has left with a tenant, and is none of the arriving tenant's roles.

**Remainder.** The creator of a role gets that option implicitly, and version 15 or a server without the creator does not store it. So its absence
on the source shows no revocation, and a refusal would stop ordinary returns.

**Cost.** One more query. A return from a server that never had the member is refused too, because that equals a `DROP ROLE`.

**Test.** `test_revoked_member_with_createrole_blocks_the_return` in tests/postgres/access/test_grantors.py, the last test there, and the last one in test_foreign_groups.py.
Two expected failures in test_grantors.py show the remainder and the refused return.

**Outcome.** The [stateless check](../../design/connect-boundary.md) counts `ADMIN OPTION` as access, and a return revokes a login's outdated membership. The remainder and the refused return are fixed.
