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

**Incomplete at first.** The whole server still waited if the transaction had also changed the database's settings, or if a
non-superuser could override the block (`REPLICATION`, or `SET` on the parameter). The agent now blocks each existing login role if
the database's settings are locked. On a server that `up` starts, it adds a `reject` rule to `pg_hba.conf` for new roles and overrides,
and serves the other tenants. The supervisor rewrites that file only when it also resets the admission file.

**Rejected.** Ignoring the error leaves a second writer. A rollback of the transaction breaks its two-phase commit. A lock on the
database ends with the agent. On an adopted server, Patroni or a configuration tool can remove the rule, which would leave a second writer.

**Cost and remainder.** The server serves 5 to 10 s later for each such tenant. The rule also excludes superusers. An adopted server
still waits for the target in those two cases, and any server does if the transaction has changed a role's settings in that database
too. If the copy is superseded, it then waits until the transaction is resolved.

**Test.** The tests with `two_phase_cluster` in `tests/postgres/cutover/test_unknown_handoffs.py`. One is an expected failure.

**Outcome.** With [closed starts](../../design/closed-starts.md), a `reject` rule on every instance replaces the login block, on adopted servers too. The server waits only if it cannot install that rule.
