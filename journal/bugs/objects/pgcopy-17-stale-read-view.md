# pgcopy-17: A type change crashed the source

Found by a model that tested PostgreSQL copies.

**Symptom.** A backend died with SIGSEGV when a migration changed the key of a table with forced row security.

**Cause.** A read view without dependencies kept the old column type. A first fix compared the types by name before each
read, which a renamed column defeats.

**Fix.** A view has its table's whole row in one column, so PostgreSQL resolves the fields for each query. Its
dependencies are kept, as automatic ones.

**Cost and remainder.** None known.

**Test.** `tests/postgres/objects/test_exact_copies.py`:
`test_migration_under_a_read_view_succeeds_and_crashes_no_server`.
