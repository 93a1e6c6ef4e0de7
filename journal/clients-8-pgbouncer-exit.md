# clients-8

- Found by: the tester of the area `clients`, a model.
- Symptom: An abandoned cancel request stopped a shard.
- Cause: PgBouncer 1.18 crashes, and its supervisor exited too.
- Fix: Partial: the supervisor restarts it. The crash still disconnects the shard.
- Test: `tests/postgres/test_login_isolation.py`.
