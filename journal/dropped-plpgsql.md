# dropped-plpgsql: A database without PL/pgSQL never moves (open)

**Found by** the model that fixed [orm-1](orm-1-cached-type-oids.md). The move rolls back with `language "plpgsql" does not exist`.

**Cause.** The temporary functions that confine a tenant's code are written in that language.

**No fix was attempted.** `CREATE EXTENSION plpgsql` for the move avoids it.

**Test.** `test_database_without_plpgsql_moves` in tests/postgres/objects/test_open_bugs.py is expected to fail.
