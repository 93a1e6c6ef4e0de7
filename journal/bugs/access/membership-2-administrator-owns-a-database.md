# membership-2: An administrator that owned a database blocked an upgrade from version 15

**Found by** the tester of roles, a model. The fix of [application-6](application-2-member-with-createrole.md) caused it. The move told the operator to
revoke a group from its creator. A return from version 15 was refused too, for a membership with `INHERIT false` that the first move had omitted.

**Cause.** Every owner of a database with `CREATEROLE` counted as another customer. Version 15 stores neither a creator's membership nor those options.

**Fix.** Only a tenant's owner counts. A version 15 source also sends its roles with `CREATEROLE`, which can grant themselves any group there.
Their memberships of those two kinds are accepted.

**Rejected.** Ignoring every member that has only `ADMIN OPTION`. Another customer's owner could then grant itself an arriving tenant's group.

**Cost.** One more query on version 15. Between later versions, a tenant's owner that administers the group only on the target still blocks the move.

**Test.** The tests marked membership-2 in tests/postgres/access/test_administrators.py.

**Outcome.** Since the [stateless check](../../design/connect-boundary.md), a login that administers the group only on the target is refused, unless it has `CREATEROLE` on a source of version 15.
