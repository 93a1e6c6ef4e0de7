# access-7: One open migration stops the data API's new tables

Found by a model that tested access control.

**Symptom.** While one tenant had `CREATE TABLE` uncommitted, no other tenant of the server could get a new table.

**Cause.** The agent waited for that transaction under one lock for the whole server.

**Fix.** Each tenant has its own lock, and the statement waits half a second at most.

**Test.** `tests/postgres/pgbouncer/test_login_isolation.py`: `test_open_migration_delays_only_its_tenants_new_tables`.
