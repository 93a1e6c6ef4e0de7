# application-1: After a move, a tenant's `REVOKE` of a membership revoked nothing

**Found by** the tester of applications, a model. An owner had granted its group to a login. On the target, its `REVOKE` only warned, and the login still read the tenant.

**Cause.** A move granted each membership as the superuser. From PostgreSQL 16, `REVOKE` removes only the revoker's own grant.

**Fix.** A move carries each row of `pg_auth_members`, and grants it again with `GRANTED BY`. That also corrects a membership from an earlier visit.
Version 15 keeps the grantor for a later upgrade. The `REVOKE` in a refusal names the grantor, without which it had no effect.

**Limits.** The superuser replaces a grantor that has no `ADMIN OPTION` on the target, because PostgreSQL requires that. An existing membership
in a group that another database uses there keeps its grantor, on which that database's administrators rely.

**Cost.** Two more queries for a tenant with groups. After an upgrade from 15, a superuser needs `GRANTED BY` to revoke an administrator's grant.

**Test.** tests/postgres/access/test_grantors.py.
