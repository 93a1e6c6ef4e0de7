# last-4: Moves roll back after `plpgsql` is dropped from a maintenance database

**Found by** a model that tested finished fixes.

**Cause.** The agents' `DO` blocks need the language, and only the creation of the ledger installs it.

**Open.** No fix was tried. Each takeover could install it too.

**Test.** An expected failure in tests/postgres/test_maintenance_database.py.
