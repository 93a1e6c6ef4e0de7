# last-4: Moves roll back after `plpgsql` is dropped from a maintenance database

**Found by** a model that tested finished fixes.

**Cause.** The agents' `DO` blocks need the language, and only the creation of the ledger installed it.

**Fix.** An agent installs it, for superusers only, at its takeover and before each export, import and creation. It also checks once
a second, because an activation or a deletion that is already running repeats until it succeeds.

**Cost.** One query each second, and one for each of those operations.

**Test.** tests/postgres/adoption/test_maintenance_database.py.
