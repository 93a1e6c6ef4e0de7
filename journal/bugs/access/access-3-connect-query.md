# access-3

- Found by: the tester of the area `access`, a model.
- Symptom: A tenant's operator ran as each role that logged in.
- Cause: `connect_query` used the tenant's search_path.
- Fix: Its names are qualified.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`: `test_login_check_calls_no_operator_of_the_tenant`.
