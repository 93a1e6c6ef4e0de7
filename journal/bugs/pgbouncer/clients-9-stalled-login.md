# clients-9

- Found by: the tester of the area `clients`, a model.
- Symptom: A stalled login kept a moved tenant disabled for 60 s.
- Cause: ENABLE waited for every login.
- Fix: Such logins are ended after 0.5 s. The Unix socket, where that is impossible, now admits only the console (apps-9).
- Test: `tests/postgres/pgbouncer/test_pooler_faults.py`: `test_stalled_login_does_not_keep_a_moved_tenant_disabled`.
