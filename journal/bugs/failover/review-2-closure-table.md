# review-2: A view in the maintenance database runs as a superuser

Found by a model that tested the design, by review.

**Symptom.** A role with `CREATE` on `public` became a superuser when the agents restarted.

**Cause.** The agent queried whatever was named `public.tenantshift_stale_primary` or
`public.tenantshift_old_ledger`.

**Fix.** Both tables are in `information_schema`, and must be plain tables of a superuser. Such a table in
`public` is moved there.

**Cost and remainder.** One more catalog query for each check.

**Test.** `tests/postgres/failover/test_external_standbys.py`: `test_agent_does_not_query_a_view_named_like_its_table`.
