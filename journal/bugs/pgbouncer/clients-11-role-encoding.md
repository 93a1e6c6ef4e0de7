# clients-11: A role name that is not UTF-8 stops PgBouncer's updates

Found by a model that tested the clients.

**Symptom.** New passwords and routes of one server never reached PgBouncer, and `status` was clean.

**Cause.** The agent decoded all names as UTF-8, and the sidecar discarded the error.

**Fix.** The agent skips such a role, which PgBouncer could not load. `status` now reports an agent whose replies keep
failing, and a lease renewal that does.

**Test.** `tests/postgres/pgbouncer/test_login_isolation.py`: `test_role_name_in_another_encoding_stops_no_update`.
