# docs 8, 10 and 24: Shared groups, address rules and one hash for each role name

**Found by** a model that read the documents. All three bugs are open. These designs were examined, and none was built.

| Bug | Design | Why it fails |
|---|---|---|
| docs 8: a shared group's members on the target gain access | Refuse a member that the source lacks | With one group for all customers, each server has such members, so no tenant could move. |
| | Refuse it only if one database on each server uses the group | That group looks the same with one tenant on each server. Only the common member says that it is shared. |
| | Rename the group on the target | Policies, code and the application's `GRANT` statements name it. |
| docs 10: address rules do not restrict PgBouncer's clients | Copy the server's rules to PgBouncer | A server that admits only PgBouncer's hosts would then admit no client. |
| | Copy only the `reject` rules | A rule that forces a network through PgBouncer is equal to one that excludes it. |
| docs 24: roles of one name cannot have two hashes | `auth_query` | See [the earlier comparison](postgres-reads.md): PgBouncer 1.18 runs it in the tenant's database. |
| | `user` and `password` in each route | Every client of that tenant would get that one role, and clients are still checked against one hash. |

[recheck-3](recheck-3-creation-during-an-outage.md) and [logins-1](logins-1-second-hash.md) fix docs 24 for hashes of a stored password.

**Test.** tests/postgres/access/test_open_bugs.py has one that is expected to fail for each.
