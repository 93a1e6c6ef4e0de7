# clients-15

- Found by: the tester of the area `clients`, a model.
- Symptom: A conditional DELETE got 404 instead of 412.
- Cause: A missing table skipped the precondition.
- Fix: It is evaluated there too.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`.
