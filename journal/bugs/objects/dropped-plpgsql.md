# dropped-plpgsql: A database without PL/pgSQL never moved

**Found by** the model that fixed [orm-1](orm-1-cached-type-oids.md). The move rolled back with `language "plpgsql" does not exist`.

**Cause.** The temporary functions that confine a tenant's code are written in that language, as are `DO` blocks on both servers.

**Fix.** A session on such a database creates a language with a random name, whose handlers are in `pg_temp`. It is dropped with the
session, and only a superuser can use it. `lanispl = false` hides it from `pg_dump`, the inventory and the schema stamp.
The restore drops the target's extension last.
The check of a computed partition key is now a function, because its `DO` block also failed after `REVOKE USAGE ON LANGUAGE plpgsql`.
The [maintenance database](../adoption/dropped-plpgsql-in-maintenance-database.md) has another fix.

**Cost.** One small query before each use. The tenant sees the language in `pg_language` during the move.

**Test.** tests/postgres/objects/test_dropped_plpgsql.py.
