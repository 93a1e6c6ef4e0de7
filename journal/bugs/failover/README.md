# Bugs: PostgreSQL failover

- [An old disk served while the standby with its commits was down](absent-standby-after-restart.md)
- [audit-3: A library block that ended with `psycopg.Rollback` kept unconfirmed reads](audit-3-rollback-skips-confirmation.md)
- [cutover-1: A standby that was catching up closed its healthy primary](cutover-1-switched-segment.md)
- [Cutovers and servers that waited beyond their bound](cutover-bounds.md)
- [failover-1: A diverged standby confirmed commits that it did not have](failover-1-diverged-standby-confirms-commits.md)
- [failover-2: A preallocated WAL segment made an intact primary look damaged](failover-2-preallocated-segment.md)
- [history-7: Clients read a row that a promotion removed](history-7-read-is-undone.md)
- [history-11: A stale WAL receiver blocked every promotion](history-11-stale-wal-receiver.md)
- [history-12: A resumed primary undid a promotion](history-12-resumed-primary.md)
- [history-15](history-15-superseded-read.md)
- [history-17: An asynchronous promotion lost writes, and their ETags recurred](history-17-recurring-etags.md)
- [ledger-2: A superseded primary rejected requests of the data API](ledger-2-rejection-by-a-superseded-primary.md)
- [partition-1: A lost PgBouncer host kept its transactions' locks](partition-1-locks-of-a-lost-host.md)
- [partition-2: A library block waited for a lost primary after the promotion (also connector-6)](partition-2-block-on-a-lost-primary.md)
- [partition-6: `status` showed no problem while a PgBouncer could not reach the primary](partition-6-unreachable-primary.md)
- [pgfault-1: A primary that Patroni restarted was not compared with its standby](pgfault-1-own-patroni-old-disk.md)
- [pgfault-2: A diverged instance blocked every promotion](pgfault-2-diverged-instance.md)
- [pgfault-15: `force-promotion` was ignored](pgfault-15-ignored-force-promotion.md)
- [reports-2: A stale primary streams over its standby (also ci-2)](reports-2-overwritten-standby.md)
- [review-2: A view in the maintenance database runs as a superuser](review-2-closure-table.md)
- [rotation-2: PgBouncer kept a password that a restore had undone](rotation-2-recurring-generation.md)
- [runbook-4: PgBouncer kept routes that the catalog and the servers had lost](runbook-4-routes-of-a-lost-history.md)
- [Clients waited without limit on a superseded primary](superseded-primary-that-runs.md)
- [tools-5: A library block that ran `COMMIT` or `ROLLBACK` itself kept unconfirmed reads](tools-5-block-with-sql-commit.md)
- [Failures of an instance that nobody reported](unreported-instance-failures.md)
