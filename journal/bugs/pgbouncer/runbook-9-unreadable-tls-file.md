# runbook-9: `status` had no problem while PgBouncer could not read its TLS key

**Found by** the tester of the operator's tools, a model. Logins to servers that require a client certificate failed.

**Cause.** PgBouncer opens that file only at a server login, as another user than its supervisor.

**Fix.** The supervisor tests each `server_tls_*_file` as PgBouncer's user, and reports those that are unreadable.

**Cost.** One short process for each such file every 5 s.

**Test.** tests/postgres/pgbouncer/test_pgbouncer_tls_files.py.
