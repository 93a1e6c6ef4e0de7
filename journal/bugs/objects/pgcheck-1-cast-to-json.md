# pgcheck-1: A move ran a tenant's cast to `json` as a superuser

**Found by** the `pgcheck` tester, a model. The tenant had added a column of its own type with a default.

**Cause.** The fix for [pgcopy-15](pgcopy-15-rewrite-clears-missing-value.md) hashed `to_jsonb(pg_attribute)` without the key
`attmissingval`. But `to_jsonb` converts that value first, and calls its type's cast to `json`.

**Fix.** The schema stamp lists the other columns. The remaining calls of `to_jsonb` read catalogs that have only built-in
types. Statistics, the other copied values in a catalog, pass only through input and output functions.

**Cost.** None.

**Test.** The case `casts` of `test_no_tenant_function_runs_as_a_superuser` in tests/postgres/objects/test_tenant_code.py has
casts from enums, arrays, records and ranges to `json`, `jsonb`, `text` and `bytea`.
