# history-4

- Found by: the tester of the area `history`, a model.
- Symptom: A PUT to the table `excluded` got 409.
- Cause: The name was ambiguous in ON CONFLICT.
- Fix: The target has an alias.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`.
