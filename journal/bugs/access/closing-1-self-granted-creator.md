# closing-1: A tenant cannot return to a shared group whose only member is its creator

**Found by** the tester of the membership fixes, a model. With `createrole_self_grant`, a provisioner was the group's only member. The other server
lacked that role, so the return was refused as a move into another customer's group.

**Cause.** The fix of membership-3 counts a role with `CREATEROLE` that has the group's rights.

**Open.** The target's state equals that of membership-3, in which such a role read another customer's tenant. That bug was worse, so its fix stays.

**Test.** An expected failure in tests/postgres/access/test_administrators.py.
