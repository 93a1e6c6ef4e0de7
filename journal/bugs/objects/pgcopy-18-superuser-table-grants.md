# pgcopy-18: A superuser's table with a function index never moved

Found by a model that tested PostgreSQL copies.

**Symptom.** `permission denied for schema extensions`, although the application had that grant.

**Cause.** `tenantshift_substitute` evaluated the index, and has only the rights of `PUBLIC`.

**Fix.** An ordinary role with `SELECT` and `INSERT` on the table evaluates it. Its own statements do that already.

**Cost and remainder.** With row security, or without such a role, the substitute remains. During the build on the target,
it may use the schemas that an ordinary role was granted, and superusers' functions that are neither volatile nor `SECURITY DEFINER`.

**Follow-up.** The source's planner inlines an SQL function that `PUBLIC` may execute, which needs the schemas in its body. A live
database's grants must not change, and a view of all rows for the ordinary role would bypass row security. So before each read, that role
plans a view without rows. The session caches the inlined expressions, and the substitute's query uses them.
That costs one more plan for each read of such a table. The source does not check that index's entries.

**Second follow-up.** A `VACUUM` between the two statements cleared that cache, and rolled the move back. Such a read is now repeated up to five times,
unless it has returned rows.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: the cases `function_that_needs_grants`, `row_security` and `inlined_function`,
and `test_vacuum_during_a_read_of_a_superusers_table_rolls_no_move_back`.
