# pgcopy-15: `VACUUM FULL` counted as a schema change

Found by a model that tested PostgreSQL copies.

**Symptom.** A move rolled back if the table had once got a column with a default.

**Cause.** A rewrite clears `atthasmissing`, and `indcheckxmin` too. The stamp hashed those rows' `xmin`.

**Fix.** It hashes the other columns of such rows.

**Cost and remainder.** None known.

**Test.** `tests/postgres/objects/test_exact_copies.py`:
`test_rewrite_of_a_table_with_an_added_default_is_no_schema_change`.
