# clients-5

- Found by: the tester of the area `clients`, a model.
- Symptom: `role password` admitted superusers and NOLOGIN roles.
- Cause: Stored passwords applied to roles that no server listed.
- Fix: They apply only to listed logins, and must match the server's hash if it has one.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`: `test_stored_password_admits_no_superuser_and_no_role_without_login`.
