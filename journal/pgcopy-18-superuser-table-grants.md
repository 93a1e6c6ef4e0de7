# pgcopy-18: A superuser's table with a function index never moved

Found by a model that tested PostgreSQL copies.

**Symptom.** `permission denied for schema extensions`, although the application had that grant.

**Cause.** `tenantshift_substitute` evaluated the index, and has only the rights of `PUBLIC`.

**Fix.** An ordinary role with `SELECT` and `INSERT` on the table evaluates it. Its own statements do that already.

**Cost and remainder.** With row security, or without such a role, the substitute remains. The error then names the
grant, but `--dry-run` does not. Lending the substitute those privileges on the target was considered and not built: the source's
planner also inlines the function as the substitute, and a live database's grants must not change.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: the cases `function_that_needs_grants`.
