# recheck-3: A creation while a server is down gives a role a second hash

**Found by** the `recheck` tester, a model. Once that server returned, the new tenant's logins failed. This bug is open.

**Cause.** The owner was missing on the new tenant's server, and the only server with that role did not answer. So the agent derived a
new hash from the stored password, as in step 3 of [logins-1](logins-1-second-hash.md).

**Rejected, without an attempt.** Refusing the creation. The catalog does not record which servers have a role, so any server's outage
would stop every creation with a new owner in its region.

**Fix left to try.** Replace a derived hash automatically once another server reports a hash of the same password. Until then,
`status` reports the conflict, and `role sync` ends it.

**Test.** `test_creation_while_another_server_is_down_makes_no_second_hash` in tests/postgres/access/test_departed_roles.py is
expected to fail.
