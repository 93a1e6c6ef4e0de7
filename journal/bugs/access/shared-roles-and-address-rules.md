# docs 8, 10 and 24: Shared groups, address rules and one hash for each role name

**Found by** a model that read the documents. docs 8 is partly fixed, and the others are open. These designs were rejected.

| Bug | Design | Why it fails |
|---|---|---|
| docs 8: a shared group's members on the target gain access | Refuse a member that the source lacks | With one group for all customers, each server has such members, so no tenant could move. |
| | Rename the group on the target | Policies, code and the application's `GRANT` statements name it. |
| docs 10: address rules do not restrict PgBouncer's clients | Copy the server's rules to PgBouncer | A server that admits only PgBouncer's hosts would then admit no client. |
| | Copy only the `reject` rules | A rule that forces a network through PgBouncer is equal to one that excludes it. |
| docs 24: roles of one name cannot have two hashes | `auth_query` | See [the earlier comparison](../../design/postgres-reads.md): PgBouncer 1.18 runs it in the tenant's database. |
| | `user` and `password` in each route | Every client of that tenant would get that one role, and clients are still checked against one hash. |

[recheck-3](recheck-3-creation-during-an-outage.md) and [logins-1](logins-1-second-hash.md) fix docs 24 for hashes of a stored password.

**Fix of docs 8.** One common member, such as a support role, made two customers' groups count as one. Now a move is refused if only one tenant
on each server has used the group, and a login role is its member on one server only. Departed tenants count, so the last one of a drain still moves.

**Cost.** A group that is shared, with one tenant on each server and different logins, needs `tenant roles --exclude GROUP` once.

**The remainder of docs 8 has no fix.** Once two tenants of one server use the group, the target's members gain access. The tenant must keep its grant
to the group, and the target's members their membership, and in PostgreSQL those two imply the privilege. Only a refusal avoids it, and that would
stop every move of a fleet with one group for all customers.

**docs 10 has no fix without a setting.** Take `host all app 10.1.0.0/16 reject`, followed by a rule that admits PgBouncer's host. One operator
wrote that to keep the network out, another to force it through PgBouncer. Their files and connections are equal, and the first needs a refusal where
the second needs a login. PostgreSQL cannot decide either: its protocol carries no client address, and clients share server connections.

**Test.** tests/postgres/access/test_open_bugs.py has one that is expected to fail for each. `test_common_member_does_not_merge_the_groups_of_two_customers`
in tests/postgres/access/test_roles.py shows the fix.

**Outcome.** The argument about docs 8 overlooked `CONNECT`. The [stateless check](../../design/connect-boundary.md) refuses such a move, and `tenant roles --all --restrict` lets the fleet move without the leak.

**Outcome.** The [gateway](../../design/gateway-control-plane.md) uses the hash on the tenant's own server, and applies that server's address rules to its clients. Test: tests/postgres/access/test_gateway_logins.py.
