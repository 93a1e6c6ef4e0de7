# clients-4

- Found by: the tester of the area `clients`, a model.
- Symptom: After one role set a long hash, PgBouncer accepted an empty password for others.
- Cause: PgBouncer stops reading its users file at a long entry.
- Fix: A malformed or long secret becomes an unusable hash, and `status` names a role with such a hash.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`.
