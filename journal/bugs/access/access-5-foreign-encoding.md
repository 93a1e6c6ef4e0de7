# access-5: one name from a LATIN1 database ended both agents

- **Found by** the access tester, a model. The design review, also a model, listed the other unobserved failures.
- **Symptom.** After `CREATE DATABASE josé` both agents exited. After `CREATE ROLE josé`, PgBouncer kept other tenants' old passwords, and `status` was clean.
- **Cause.** Shared catalogs keep the writer's bytes, which the agents decoded as UTF-8. Background work caught only expected errors, and only logged those.
- **Fix.** Sessions on the maintenance database escape invalid bytes (`catalog_text.py`). `TaskSupervisor` runs the monitors, deletions, the token's delivery, the unfreeze and the ledger check. It survives any exception, and lists `task_failing` after 5 s of failures. The takeover loop reports any exception too.
- **Rejected.** `surrogateescape`: a lone surrogate fails later, in a reply or a log line.
- **Follow-up.** Such a name among a tenant's former roles, or the source's other roles, also refused the move, even after a rename. Those lists now omit it.
- **Second follow-up.** Comments, labels and settings with such bytes refused the move too. The transaction that stores their escapes now replaces them with the original bytes, through a temporary function, because `convert_from` rejects them. Index builds decode a setting in the database's encoding.
- **Remainder.** A role's *name* with such bytes still rolls the move back. In a trial with `psql` on version 17, no client encoding could send the name, but an `UPDATE` of `pg_authid` and a `GRANT` built on the server could. `pg_dump` then printed other bytes for that grantee. Every lookup and statement about roles would need this form, so the product was not changed.
- **Test.** `tests/postgres/transfer/test_foreign_encodings.py`, `tests/unit/concurrency/test_supervision.py`.
