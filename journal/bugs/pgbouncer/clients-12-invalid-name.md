# clients-12

- Found by: the tester of the area `clients`, a model.
- Symptom: A lone surrogate in a tenant name stopped the library's router.
- Cause: The lookup could not be encoded.
- Fix: `begin_transaction` validates the name.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`.
