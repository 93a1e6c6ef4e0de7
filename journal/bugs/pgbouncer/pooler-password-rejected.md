# pooler-password: `status` did not report a rejected password of `tenantshift_sidecar`

**Found by** a model, as a lead, and reproduced on a fleet. After `ALTER ROLE tenantshift_sidecar PASSWORD` on a server with standbys,
`status` reported no such problem in 3 minutes, although the manual says that it reports a password that was changed only on the servers.

**Cause.** PgBouncer's supervisor logged in as that role only once no agent renewed its lease. The tenants' queries would then wait.

**Fix.** The supervisor logs in to each primary with a lease every 30 s, one at a time. After two rejections of its password, 3 s apart,
it reports `pgbouncer_password_rejected`.

**Limit.** It recognizes only the English message, because libpq gives a failed login no SQLSTATE. `doctor` checks `pg_hba.conf`.

**Cost.** One login for each PgBouncer and primary with standbys every 30 s, and every 3 s while it is rejected.

**Test.** `test_status_names_a_server_that_rejects_the_password_of_the_lease_role` in tests/postgres/pgbouncer/test_lease_role.py.
