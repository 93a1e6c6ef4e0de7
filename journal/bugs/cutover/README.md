# Bugs: Cutovers

- [closing-2: A cutover releases a job's advisory lock while its transaction waits for a second one](closing-2-second-advisory-lock.md)
- [cutover-4: A tenant with steady two-phase commits never moves](cutover-4-two-phase-commits.md)
- [docs 4: An adopted server's old disk serves direct clients until an agent checks it](docs-4-old-disk-before-an-agent.md)
- [pgfault-14: an open `ALTER DATABASE ... SET` committed on the old copy](pgfault-14-setting-on-old-copy.md)
- [record-1: A restored PostgreSQL source was a second writer](record-1-restarted-postgres-source.md)
- [refix-1: An unrelated idle lock holder keeps a session-pooled tenant from moving](refix-1-idle-lock-holder.md)
- [restore-2: One tenant's prepared `GRANT` kept a restarted server down](restore-2-prepared-grant-of-a-held-copy.md)
- [restore-3: A restored source with a synchronous standby was a second writer](restore-3-restored-source-with-a-standby.md)
- [runbook-5: One prepared `GRANT` kept a quarantine from closing any database](runbook-5-locked-row-prevents-closure.md)
