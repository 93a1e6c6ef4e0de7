# dropped-plpgsql: A database without PL/pgSQL never moves (open)

**Found by** the model that fixed [orm-1](orm-1-cached-type-oids.md). The move rolls back with `language "plpgsql" does not exist`.

**Cause.** The temporary functions that confine a tenant's code are written in that language, as are `DO` blocks on both servers.

**Open.** A language whose handlers are in `pg_temp` was tried on PostgreSQL 15 alone. It works, and is dropped with its session.
But `pg_dump` includes it, and it makes the tenant's `CREATE EXTENSION plpgsql` fail. The schema copy and its checks would have to
exclude it, which was not attempted. `CREATE EXTENSION plpgsql` for the move avoids the bug.
The [maintenance database's case](dropped-plpgsql-in-maintenance-database.md) is fixed.

**Test.** `test_database_without_plpgsql_moves` in tests/postgres/objects/test_open_bugs.py is expected to fail.
