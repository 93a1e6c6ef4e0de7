# A server whose maintenance database lacks PL/pgSQL cannot be added

**Found by** a model. `server add` waited, and the agents logged `language "plpgsql" does not exist`.

**Cause.** The agents run `DO` blocks in the database of the connection string.

**Fix.** The transaction that creates the ledger also creates the extension if the language is absent, and revokes it from `PUBLIC`.

**Cost.** The extension stays after the server leaves the fleet. If it is dropped while the ledger exists, the operator must create it again.

**Test.** tests/postgres/adoption/test_maintenance_database.py.
