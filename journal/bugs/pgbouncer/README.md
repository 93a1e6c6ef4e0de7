# Bugs: PgBouncer

The [gateway](../../design/gateway-control-plane.md) has replaced PgBouncer. The code and tests that these entries name are in commit `b920ad37`.

- [apps-6: A move drops session pooling](apps-6-lost-pool-mode.md)
- [client-1: A PgBouncer that starts during a cutover rejects the tenant's logins](client-1-start-during-a-cutover.md)
- [client-3: A role without `CONNECT` gets a pooled session](client-3-pooled-session-after-revocation.md)
- [clients-2: A session cutover pauses for 31 s and ends a transaction](clients-2-session-cutover.md)
- [clients-4](clients-4-long-hash.md)
- [clients-5](clients-5-stored-password.md)
- [clients-6](clients-6-foreign-password.md)
- [clients-8: An abandoned cancel request ends PgBouncer](clients-8-pgbouncer-exit.md)
- [clients-9](clients-9-stalled-login.md)
- [clients-11: A role name that is not UTF-8 stops PgBouncer's updates](clients-11-role-encoding.md)
- [clients-12](clients-12-invalid-name.md)
- [clients-13](clients-13-full-disk.md)
- [clients-14](clients-14-resharding.md)
- [clients-15](clients-15-conditional-delete.md)
- [connector-3: A cutover ended a pipelining session during its transaction](connector-3-pipelined-session.md)
- [connector-4: An idle client kept its tenant from moving](connector-4-idle-linked-client.md)
- [history-4](history-4-table-excluded.md)
- [history-6](history-6-cancelled-commit.md)
- [limits-2: A client that cancels a statement during a cutover is disconnected](limits-2-cancel-during-a-cutover.md)
- [orm-2: A restarted PgBouncer answered that a moved tenant does not exist](orm-2-missed-move.md)
- [orm-3: `tenant pool-mode` exited before the mode applied](orm-3-pool-mode-applied-late.md)
- [partition-4: A replaced PgBouncer rejected valid logins](partition-4-replaced-pgbouncer.md)
- [journal 24: A paused supervisor ends PgBouncer for its whole shard](paused-pgbouncer-supervisor.md)
- [pooler-1: A session-pooled tenant whose transactions use two connections does not move](pooler-1-dependent-sessions.md)
- [pooler-2: A revoked login that owns a database reads a moved tenant](pooler-2-revoked-owner.md)
- [pooler-password: `status` did not report a rejected password of `tenantshift_sidecar`](pooler-password-rejected.md)
- [rotation-1: PgBouncer's route returned to a superseded primary](rotation-1-route-to-a-superseded-primary.md)
- [runbook-9: `status` had no problem while PgBouncer could not read its TLS key](runbook-9-unreadable-tls-file.md)
- [session-1: A cutover released an advisory lock while its holder's transaction ran](session-1-released-advisory-lock.md)
- [session-2: A cutover commits half of a pipelined batch (open on PgBouncer 1.18)](session-2-half-of-a-pipelined-batch.md)
- [session-3: A session-pooled tenant with many waiters for one advisory lock did not move](session-3-many-lock-waiters.md)
- [A silent PgBouncer holds every move of its shard](silent-pgbouncer.md)
- [A stopped clock extends a lease, and an adopted primary starts unchecked](suspended-clocks-and-unchecked-starts.md)
