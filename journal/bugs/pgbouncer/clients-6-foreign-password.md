# clients-6

- Found by: the tester of the area `clients`, a model.
- Symptom: The password of another server's role opened a tenant.
- Cause: One hash per role name gave access to pooled connections.
- Fix: A generated HBA file admits a role only where its secret is valid. Cost: each reload parses that file.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`.
