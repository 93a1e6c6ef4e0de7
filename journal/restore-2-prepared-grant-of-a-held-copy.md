# restore-2: One tenant's prepared `GRANT` kept a restarted server down

Found by the `restore` tester, a model. It was a regression of [record-1](record-1-restarted-postgres-source.md).

**Symptom.** A source restarted while the target of a move was down. The moving tenant had a prepared `GRANT ... ON DATABASE`.
No agent served the other tenants, even after the target had returned.

**Cause.** That transaction locks the row in `pg_database` that closes the held copy. The agent failed there in each generation,
and only a serving agent released a hold. The fence of a superseded copy waited for the same lock.

**Fix.** If the row stays locked, the agent appends a missing library to the database's `session_preload_libraries`, which is in
another catalog, and ends its sessions. Each login then fails, unless a superuser overrides the setting, which is needed to resolve
the transaction on a superseded copy. WAL senders load no such library, so they become read-only by default. An agent that can do
neither still does not serve, but releases the hold once the target answers.

**Rejected.** Ignoring the error leaves a second writer. A rollback of the transaction breaks its two-phase commit. A lock on the
database ends with the agent. `pg_hba.conf` can be read-only or be rewritten, and its rule would also exclude the operator.

**Cost and remainder.** The server serves 5 s later for each such tenant. It still waits for the target if the transaction has also
changed the database's settings, or if it has an admission file and a non-superuser could override the block (`REPLICATION`, or `SET`
on the parameter). If the copy is superseded, it then waits until the transaction is resolved.

**Test.** The tests with `two_phase_cluster` in `tests/postgres/test_unknown_handoffs.py`.
