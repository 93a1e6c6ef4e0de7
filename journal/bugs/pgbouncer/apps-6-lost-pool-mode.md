# apps-6: A move drops session pooling

Found by a model that tested the clients.

**Symptom.** For a moment after a cutover, clients of a session-pooled tenant read each other's settings.

**Cause.** The agent listed the copies, and then read the pool modes by name. A handoff in between renamed the database,
so the tenant was listed without a mode.

**Fix.** Modes are read by OID, and a copy that was dropped meanwhile is omitted.

**Test.** `tests/postgres/pgbouncer/test_pooler_faults.py`: `test_directory_lists_no_tenant_without_its_pool_mode`.
