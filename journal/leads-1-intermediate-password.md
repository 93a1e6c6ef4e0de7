# leads-1: A superseded password read a tenant after its return

**Found by** a model, as a lead, and reproduced on a fleet. A role with access only through `PUBLIC` got a second password on
both servers, and a third only on the tenant's. After the move back, the second one logged in. So it did if `role sync` had copied it.

**Cause.** The [history](access-16-revoked-login.md) had only the digest from the tenant's arrival.

**Fix.** `role sync` records the hash's digest in the transaction that sets it, for each tenant whose history has that login.

**Cost.** One scan of the history on each server for a `role sync`.

**Remainder.** `ALTER ROLE` on each server gives each its own salt, so no digest from the tenant's server matches the target's hash.
A tenant that has not moved since the role was created has no history of it.

**Rejected, without an attempt.** Refusing every other hash after a rotation would also refuse a role that was rotated correctly on all servers.

**Test.** `test_intermediate_password_blocks_the_return` in tests/postgres/access/test_revocations.py. Its case `alter` is expected to fail.
