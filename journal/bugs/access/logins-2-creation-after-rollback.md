# logins-2: The target of a rolled-back move refused `tenant create --owner`

**Found by** the `logins` tester, a model. The error said that the role's password had left the server.

**Cause.** A rollback erases the hashes that the import brought, and only a stored password could replace them. A move that was
refused before it changed any role also marked the target's own role of that name as superseded.

**Fix.** The creation [copies the role from the tenant's server](logins-1-second-hash.md). A refused import marks only the hashes
that equal the source's.

**Test.** `test_creation_succeeds_on_the_target_of_a_rolled_back_move` and `test_refused_move_leaves_the_targets_own_role_usable`
in tests/postgres/access/test_departed_roles.py.
