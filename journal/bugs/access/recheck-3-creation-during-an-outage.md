# recheck-3: A creation while a server is down gives a role a second hash

**Found by** the `recheck` tester, a model. Once that server returned, the new tenant's logins failed. This bug is partly open.

**Cause.** The owner was missing on the new tenant's server, and the only server with that role did not answer. So the agent derived a
new hash from the stored password, as in step 3 of [logins-1](logins-1-second-hash.md).

**Rejected, without an attempt.** Refusing the creation. The catalog does not record which servers have a role, so any server's outage
would stop every creation with a new owner in its region.

**Fix.** When PgBouncer reports a conflict, each agent says whether its hash is one of the stored password. If all are, the
orchestrator gives every server the most common one, or else the oldest. That changes no password.

**Follow-up.** A model's review found that each host stores its own password, so hashes of different ones were unified. An agent now
accepts only a hash of the password that it stores. See tests/postgres/access/test_password_rotation.py.

**Second follow-up.** Logins still failed for some seconds first. PgBouncer knows the hash of the server that is down, so the orchestrator now asks
the sidecars, and the agent uses a hash of theirs that matches the stored password. A silent sidecar delays such a creation by 5 s.

**Remainder.** If the sidecars are down too, the second hash appears and is unified later. If the stored password has changed meanwhile, the
conflict needs `role sync`.

**Test.** `test_creation_while_another_server_is_down_makes_no_second_hash` and `test_second_hash_of_a_stored_password_is_replaced` in
tests/postgres/access/test_departed_roles.py.
