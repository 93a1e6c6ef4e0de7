# logins-5: `tenant adopt` left the owner without a password

**Found by** the `logins` tester, a model. On a server that the owner's last tenant had left, the adoption succeeded and no login did.

**Cause.** It gave the role `LOGIN`, but not the hash that the move had erased.

**Fix.** The database's roles are [looked up as for a creation](logins-1-second-hash.md), also if that tenant has been deleted. If
no password is found for the owner, the adoption is refused with the statement to run.

**Remainder.** Another role stays without a password if none is found, or if one of its memberships here was revoked since.
That breaks no promise: no server has the password in the first case, and it would undo a revocation in the second.

**Test.** The cases `adopt` in tests/postgres/access/test_departed_roles.py.
