# Design decisions

## Moves

- [The cutover protocol](cutover-protocol.md)
- [Staged moves](staged-moves.md)
- [The catch-up and the pause of a staged tenant](staged-catch-up.md)
- [A staged server is made durable once](unsynced-staging.md)
- [A change feed follows its tenant](change-feeds.md)
- [Cutovers that a tenant blocks](blocked-cutovers.md)
- [Write pause and the data path](write-pause.md)
- [The commits in a cutover's pause](cutover-commits.md)
- [Rebuild time: copying and deleting under live traffic](bulk-io.md)
- [Streaming the first copy](streaming-copy.md)
- [Pacing by the latency of requests](pacing.md)

## Control plane

- [Admission and catalog transactions](admission.md)
- [Workflow engine](workflow-engine.md)
- [One tenant name in the whole fleet](tenant-names.md)
- [Ordering admin requests: revisions instead of times](admin-revisions.md)
- [Catalog recovery](catalog-recovery.md)
- [A server that returns with old state](old-disks.md)
- [Random identities, and no inferred erasure](identities.md)
- [Fencing before discarding](fencing-before-discarding.md)
- [Reaching etcd: JSON gateway or gRPC](etcd-client.md)
- [Restarting etcd members safely](etcd-membership.md)
- [Detecting the restore of an existing etcd cluster](existing-etcd.md)
- [Bottlenecks on the way to the whole fleet](fleet-scale.md)
- [Connections in a large region](connections.md)
- [Dense servers and large regions](dense-servers.md)
- [Overload](overload.md)
- [Campaigns on many machines](fleet-runs.md)

## Planning

- [Operations: stored intent, one scheduler, plans in memory](operations.md)
- [Failed moves, real resources and problems](failed-moves.md)
- [The balance planner](planner.md)
- [Campaigns: one drain is the previous server's refill](campaigns.md)
- [Chains: stage on an empty server, then cut over](chains.md)
- [Forecasts from measured rates](forecasts.md)
- [A limit on the moves of one agent host](host-limit.md)

## Stand-in server

- [Storage format of the stand-in server](storage-format.md)
- [The write-ahead log](wal.md)
- [The background scrub](scrub.md)
- [Failover](failover.md)
- [Failover without the control plane](autonomy.md)
- [The slowest requests at peak traffic](peak-traffic.md)
- [What an idle member costs](idle-cost.md)

## Routing and tools

- [How a router finds the primary](router-failover.md)
- [The HTTP server of the data API](data-api-http-server.md)
- [Data tokens for one tenant](tenant-tokens.md)
- [The launcher and the command line](launcher-and-command-line.md)
- [Zones](zones.md)

## PostgreSQL

- [Stopping writes on a PostgreSQL source](postgres-fence.md)
- [How a PostgreSQL database is copied](postgres-copy-engine.md)
- [Why the old verification missed wrong rows](postgres-row-verification.md)
- [Running a tenant's code without superuser rights](postgres-tenant-code.md)
- [Copying a database without a superuser](postgres-restricted-copies.md)
- [Restoring a PostgreSQL schema exactly](postgres-schema-restore.md)
- [Templates for schemas that differ](postgres-templates.md)
- [Paying for a schema once](schema-fingerprint.md)
- [Copying a template's files](file-copy.md)
- [Following DDL](following-ddl.md)
- [Names, roles and type OIDs across a move](postgres-access.md)
- [One stateless check of who can read a tenant](connect-boundary.md)
- [Differences between two servers' environments](postgres-environment.md)
- [Upgrades that succeed and then break the application](upgrade-incompatibilities.md)
- [Verifying indexes on functions](index-verification.md)
- [The speed of the PostgreSQL row copy](postgres-copy-speed.md)
- [Continuing a PostgreSQL copy](postgres-resumable-copies.md)
- [Catching up with a heavy writer](postgres-catch-up.md)
- [The speed of a PostgreSQL drain](postgres-drain-speed.md)
- [The write pause and the CPU time of a PostgreSQL move](postgres-move-cost.md)
- [PostgreSQL moves and the other tenants](postgres-interference.md)
- [Rebuilding PostgreSQL servers without delaying other tenants](postgres-rebuild.md)
- [Measuring a PostgreSQL tenant's load](postgres-load.md)
- [Patroni, and primaries with an old disk](patroni.md)
- [Failing over in seconds](fast-failover.md)
- [Closed starts](closed-starts.md)
- [Servers without a superuser](managed-servers.md)
- [A crashed primary contributes its WAL, never unchecked pages](crashed-primary-wal.md)
- [Reads on a superseded PostgreSQL primary](postgres-reads.md)
- [The gateway's control plane](gateway-control-plane.md)
- [The gateway's data plane](gateway-data-plane.md)
- [Moving a session to another backend](session-transfer.md)
- [Sessions across a failover](sessions-across-failovers.md)
- [Moving a tenant that always has a report open](long-reports.md)
- [The connection budget](gateway-connection-budget.md)
- [Throttling a tenant's writes](gateway-throttle.md)
- [Restarting and adding gateways](gateway-restarts.md)
- [Reads from standbys](gateway-standby-reads.md)
- [The gateway's speed](gateway-speed.md)
- [A cancelled commit through PgBouncer](cancelled-commits.md)
- [Servers whose promotion can lose commits](durability.md)
- [Moves and conversions without one zone](moves-on-a-quorum.md)
- [A move must not leave a tenant outside the WAL archive](wal-archiving.md)
- [A tenant's own statements and the file budget](file-budget.md)
- [Assumptions about PostgreSQL, libpq and PgBouncer](postgres-assumptions.md)

## Verification

- [Deterministic simulation](simulation.md)
- [The history checker and the fault harness](history-checker.md)
- [A differential test of PostgreSQL moves](postgres-differential.md)
- [Scheduling the tests](test-scheduling.md)
- [The layout of `postgres/` and `orchestrator/`](package-layout.md)
- [Assumption review](assumption-review.md)
