# partition-6: `status` showed no problem while a PgBouncer could not reach the primary

**Found by** the `partition` tester, a model, as a lead. With packets from one PgBouncer's host to the primary's SQL port dropped,
its client committed nothing for the 60 s observed, and `status` printed "No problems".

**Cause.** Only an expired lease was reported, and an agent that the host still reached renewed it.

**Fix.** The supervisor connects to each primary every 5 s. After three failures in a row, other than refusals, it reports
`pgbouncer_server_unreachable`.

**Not changed.** Its clients still wait, and do not change to another PgBouncer: it cannot refuse connections by tenant.
A firewall that refuses connections looks like a stopped server, and is not reported.

**Cost.** One TCP connection without a login for each PgBouncer and primary every 5 s.

**Test.** `test_status_names_a_pgbouncer_that_reaches_the_agents_but_not_the_primary` in tests/postgres/failover/test_partitions.py.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md), which then refuses logins with `57P03`. Test: tests/postgres/failover/test_partitions.py.
