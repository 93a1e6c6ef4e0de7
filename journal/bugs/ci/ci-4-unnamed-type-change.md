# ci-4: A move that a type change rolled back did not name that cause

**Found by** a model that reviewed changed tests. One had lost its assertion on the error, and failed with it.

**Cause.** A column's type changed while a round waited for its table. The read then failed with "structure of query does not
match function result type", and only missing objects counted as schema changes.

**Fix.** `datatype_mismatch` counts too.

**Test.** `test_migration_under_a_read_view_succeeds_and_crashes_no_server` in tests/postgres/objects/test_exact_copies.py.
