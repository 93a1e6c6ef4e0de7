# review-4: An uncommitted password change blocks a server's imports

Found by a model that reviewed the design.

**Symptom.** A role left `ALTER ROLE` uncommitted while its tenant moved away. That move stayed open, and no other
tenant could arrive.

**Cause.** The agent waited without limit to disable the role, and role changes run one at a time.

**Fix.** Each role change waits 200 ms for a lock. A role that cannot be disabled is tried again every 3 s, and holds no
move.
`status` names it. Hashes are now written to `pg_authid` directly, because `ALTER ROLE` hashes an empty password with the tenant's
iteration count, which could hold the same lock for minutes.

**Test.** `tests/postgres/access/test_revocations.py`.
