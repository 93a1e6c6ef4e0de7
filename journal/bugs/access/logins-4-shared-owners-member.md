# logins-4: A shared owner's last revoked member regained access

**Found by** the `logins` tester, a model. Another tenant's move had carried the member to the target before the revocation.

**Cause.** A move sent the names of [the source's other roles](access-6-revoked-membership.md) only for a tenant with a group, and
a login owner without members did not count as one. Before its first move a tenant has no history, so a dropped member was unknown too.

**Fix.** Every move sends those names. `tenantshift.owner_members` records each owner's members at an adoption, at a move and
once a minute.

**Rejected.** Recording the members of all groups. Dropping a departed customer's role from a group of all customers would then
refuse every move to that customer's server.

**Cost.** Each move sends one name for each role of the source.

**Test.** `test_last_revoked_member_of_a_shared_owner_blocks_the_first_move` in tests/postgres/access/test_revocations.py.

**Outcome.** The [stateless check](../../design/connect-boundary.md) replaced the lists of names and members.
