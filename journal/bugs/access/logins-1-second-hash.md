# logins-1: `tenant create --owner` gave a role a second hash

**Found by** the `logins` tester, a model. After a drain, a creation with the role's stored password made one tenant's logins fail.

**Cause.** The fix for [access-8](access-8-superseded-password.md) erases the hash on a server that a role has left. The creation
hashed the stored password with a new salt, and PgBouncer has one hash for each role name. A missing role had the same problem.

**Fix.** Before a creation or adoption, the orchestrator asks the server which roles lack a password, and the other servers for
those roles. The agent takes the first of these:

1. The role as the server of a tenant that left with it has it now. `tenantshift.departed_tenants` names the last 20 such tenants,
   and survives a rebuild that keeps the data.
2. Another server's hash that matches the stored password.
3. A hash of that password with a salt that every server derives alike, because concurrent creations cannot see each other.

**Rejected.** Keeping the old hash restores a changed password. Taking any role of that name admits another customer. Writing the
hash before the creation leaves it behind if that fails, so the agent holds it in memory.

**Cost.** One more request for each batch with an owner or an adoption. If a role is absent, one to every server, which waits
5 s for a silent one.

**Follow-up.** A non-ASCII password still got a random salt in step 3, and step 2 did not recognize one that SASLprep changes.
Both now normalize it as PostgreSQL does. tests/postgres/access/test_password_hashes.py compares that with libpq.

**Test.** `test_stored_password_gets_no_second_hash` and its neighbours in tests/postgres/access/test_departed_roles.py.
