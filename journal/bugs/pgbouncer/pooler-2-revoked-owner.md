# pooler-2: A revoked login that owns a database reads a moved tenant

**Found by** the tester of the PgBouncer and role fixes, a model. A login of both servers owned an unmanaged database on the source, and got
`NOLOGIN` there. After the move of a tenant that grants `SELECT` to `PUBLIC`, it read that tenant. Without the database, the move is refused.

**Cause.** `public_logins` lists only the logins that no database uses. So another tenant's owner, or any other database's grantee, had the same effect.

**Fix.** Before each cutover, and in a dry run, the source lists the logins that an operator has suspended and that a database still uses.
A target where one of them can log in is refused, if `PUBLIC` can use the tenant's data. Imports and retired copies are no such use.

**Rejected.** Listing those roles in `public_logins`. Every owner is unmanaged before its adoption, and a tenant's history would keep another
customer's suspension after its end. That is [grants-1](../access/grants-1-2-owner-counted-as-revoked.md) again.

**Remainder.** Such a role is not compared once it is dropped, once no database uses it, or after the tenant has moved to a third server.
An operator also drops the roles of a database that was deleted or copied elsewhere, so a drop is no evidence of a revocation. A role without
`LOGIN`, a password or an observed session counts as a group.

**Cost.** Up to three queries before the cutover of a tenant that `PUBLIC` can read.

**Test.** `test_revoked_login_of_another_database_blocks_a_move` in tests/postgres/access/test_revocations.py, and the test after it.
Two expected failures there show a drop and a third server.

**Outcome.** The [stateless check](../../design/connect-boundary.md) replaced the list of suspended logins, and the remainder is fixed.
