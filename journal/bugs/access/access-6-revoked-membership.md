# access-6: A revoked membership returns with its tenant

Found by a model that tested access control.

**Symptom.** A membership was revoked on the tenant's server. The tenant moved back, and the former member read it
again.

**Cause.** The target's additional members were accepted if another database used the group or the member.

**Fix.** Only a group that another database uses may have additional members. Even then, the move is refused for a
member that the source knows to be outside the group: a role that exists there, or one that [the tenant once
had](access-16-revoked-login.md).

**Remainder.** A group is shared if it has a common member. Its members that the source has never known still gain
access, as they have to each database of the target that uses it. Refusing them would stop every drain of servers whose
customers are all in one group.

**Cost.** A move of a tenant with a group sends the names of the source's roles. A dry run omits that comparison.

**Test.** `tests/postgres/access/test_revocations.py`, and the seeded comparison with tenants that never move in
`test_role_changes.py`.

**Outcome.** The [stateless check](../../design/connect-boundary.md) replaced these lists, and the remainder is fixed. A return now revokes the outdated membership of a group that no other database uses.
