# access-4

- Found by: the tester of the area `access`, a model.
- Symptom: A PUT ran a tenant's trigger as a superuser.
- Cause: The data API logged in as any owner, and table creation fired event triggers.
- Fix: Superuser sessions use only plain tables of superusers. Creation suppresses event triggers, or refuses.
- Test: `tests/postgres/pgbouncer/test_login_isolation.py`. Event triggers have none yet.
