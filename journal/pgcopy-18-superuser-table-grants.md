# pgcopy-18: A superuser's table with a function index never moved

Found by a model that tested PostgreSQL copies.

**Symptom.** `permission denied for schema extensions`, although the application had that grant.

**Cause.** `tenantshift_substitute` evaluated the index, and has only the rights of `PUBLIC`.

**Fix.** An ordinary role with `SELECT` and `INSERT` on the table evaluates it. Its own statements do that already.

**Cost and remainder.** With row security, or without such a role, the substitute remains. During the build on the target,
it may use the schemas that an ordinary role was granted, and superusers' functions that are neither volatile nor `SECURITY DEFINER`.
But the source's planner inlines an SQL function that `PUBLIC` may execute, and a live database's grants must not change. If that
function needs a schema, the error names the grant, and `--dry-run` does not.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: the cases `function_that_needs_grants` and `row_security`.
