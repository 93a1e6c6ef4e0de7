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

**Follow-up.** A tenant had no history before its first move. `tenantshift.public_logins` now lists a server's logins that belong to
no database. Each move adds to it, as does the agent at its start and once a minute. When one is dropped or loses `LOGIN`, every database
that exists then gets a revocation. A dropped role that was seen connecting counts as revoked too. A departed tenant's role is left out,
because operators drop those on the old server only.

**Cost.** One statement each second, and one row for each database and revoked login. A monitoring role that is dropped on one server
refuses the moves of its tenants that `PUBLIC` can read, until `--exclude`.

**Remainder.** No agent knows a role that was dropped before this version, or within a minute of its creation. PostgreSQL keeps no trace
of it, so that server equals one that never had the role, whose tenants must move.

**Test.** `tests/postgres/access/test_revocations.py` and `test_role_changes.py`. The follow-up has
`test_revoked_login_blocks_the_first_move` and the test after it.

**Outcome.** The [stateless check](../../design/connect-boundary.md) replaced the history, and the remainder is fixed: the target's login is refused whether or not the source ever had it.
