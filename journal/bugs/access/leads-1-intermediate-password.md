# leads-1: A superseded password read a tenant after its return

**Found by** a model, as a lead, and reproduced on a fleet. A role with access only through `PUBLIC` got a second password on
both servers, and a third only on the tenant's. After the move back, the second one logged in. So it did if `role sync` had copied it.

**Cause.** The [history](access-16-revoked-login.md) had only the digest from the tenant's arrival.

**Fix.** `role sync` records the hash's digest in the transaction that sets it, for each tenant whose history has that login.

**Cost.** One scan of the history on each server for a `role sync`.

**Follow-up.** `ALTER ROLE` on each server gives each its own salt, so no digest matched, and a tenant had no history before its first move.
Now `tenantshift.password_changes` lists the digests of each login that a move has carried for `PUBLIC`. A target is refused if it has
had fewer changes than the source since their last common hash. That costs one query each second, and a `role sync` after a password was
set twice on the source and once on the target.

The agents also list [each login that belongs to no database](access-16-revoked-login.md), so no move needs to have carried it.

**Remainder, which no comparison can fix.** Changes within one second, or while no agent serves, count as one, and a rebuild erases the list.
Take two histories: the operator sets one password on both servers, or a different one on each. Either way each server has one new SCRAM hash
with a random salt, and no process has the passwords. The first must move and the second must not, and telling them apart means breaking SCRAM.

**Rejected, without an attempt.** Refusing every other hash after a rotation would also refuse a role that was rotated correctly on all servers.

**Test.** `test_intermediate_password_blocks_the_return` in tests/postgres/access/test_revocations.py. Its case `alter` always fails:
a lock keeps the agent from sampling between the two changes.
`test_rotation_that_the_target_missed_blocks_a_move` covers the follow-up.

**Outcome.** The [stateless check](../../design/connect-boundary.md) refuses every other hash, unless the stored password matches both. The remainder is fixed.
