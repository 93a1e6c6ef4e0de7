# Journal

One entry for each key design decision: the problem, the options tried with their numbers, and
what went wrong. Designs that lost are runnable in [experiments/](../experiments). For the product
as it is now, read [docs/](../docs).

## Moves

- [The cutover protocol](cutover-protocol.md)
- [Write pause and the data path](write-pause.md)
- [The commits in a cutover's pause](cutover-commits.md)
- [Rebuild time: copying and deleting under live traffic](bulk-io.md)
- [Streaming the first copy](streaming-copy.md)
- [Pacing by the latency of requests](pacing.md)

## Control plane

- [Admission and catalog transactions](admission.md)
- [Workflow engine](workflow-engine.md)
- [Catalog recovery](catalog-recovery.md)
- [A server that returns with old state](old-disks.md)
- [Reaching etcd: JSON gateway or gRPC](etcd-client.md)
- [Restarting etcd members safely](etcd-membership.md)
- [Bottlenecks on the way to the whole fleet](fleet-scale.md)
- [Connections in a large region](connections.md)
- [Overload](overload.md)
- [Campaigns on many machines](fleet-runs.md)

## Planning

- [Operations: stored intent, one scheduler, plans in memory](operations.md)
- [Failed moves, real resources and problems](failed-moves.md)
- [The balance planner](planner.md)
- [Campaigns: one drain is the previous server's refill](campaigns.md)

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
- [The launcher and the command line](launcher-and-command-line.md)

## PostgreSQL

- [Stopping writes on a PostgreSQL source](postgres-fence.md)
- [How a PostgreSQL database is copied](postgres-copy-engine.md)
- [Why the old verification missed wrong rows](postgres-row-verification.md)
- [Running a tenant's code without superuser rights](postgres-tenant-code.md)
- [Restoring a PostgreSQL schema exactly](postgres-schema-restore.md)
- [Templates for schemas that differ](postgres-templates.md)
- [Names, roles and type OIDs across a move](postgres-access.md)
- [Differences between two servers' environments](postgres-environment.md)
- [The speed of the PostgreSQL row copy](postgres-copy-speed.md)
- [The speed of a PostgreSQL drain](postgres-drain-speed.md)
- [The write pause and the CPU time of a PostgreSQL move](postgres-move-cost.md)
- [PostgreSQL moves and the other tenants](postgres-interference.md)
- [Rebuilding PostgreSQL servers without delaying other tenants](postgres-rebuild.md)
- [Measuring a PostgreSQL tenant's load](postgres-load.md)
- [Patroni, and primaries with an old disk](patroni.md)
- [Reads on a superseded PostgreSQL primary](postgres-reads.md)
- [A cancelled commit through PgBouncer](cancelled-commits.md)
- [Assumptions about PostgreSQL, libpq and PgBouncer](postgres-assumptions.md)

## Verification

- [Deterministic simulation](simulation.md)
- [The history checker and the fault harness](history-checker.md)
- [A differential test of PostgreSQL moves](postgres-differential.md)
- [Assumption review](assumption-review.md)

## Measurements

- [The rebuild benchmark, and what it showed](rebuild-benchmark.md)
- [Release 0.1.0](release-0.1.0-measurements.md)

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.

- [An old disk served while the standby with its commits was down](absent-standby-after-restart.md)
- [access-1: a tenant reopened its import and became a superuser](access-1-owner-reopens-import.md)
- [access-2 and pgfault-8: a lock from another database held a cutover](access-2-lock-blocks-handoff.md)
- [access-3](access-3-connect-query.md)
- [access-4](access-4-superuser-session.md)
- [access-5: one name from a LATIN1 database ended both agents](access-5-foreign-encoding.md)
- [access-6: A revoked membership returns with its tenant](access-6-revoked-membership.md)
- [access-7: One open migration stops the data API's new tables](access-7-table-creation.md)
- [access-8: `tenant create --owner` restores a former password](access-8-superseded-password.md)
- [access-9: The orchestrator restores an abandoned password](access-9-overwritten-rotation.md)
- [access-11: A hook whose path contains `=` never runs](access-11-hook-path.md)
- [access-13: a rollback's reason had the values of settings](access-13-settings-in-reason.md)
- [access-14: `tenant create --owner` ignores another owner](access-14-existing-owner.md)
- [access-15: a tenant edited the template of other tenants](access-15-owner-alters-template.md)
- [access-16: A revoked login returns with its tenant](access-16-revoked-login.md)
- [access-17: A move drops a suspended role's new password](access-17-suspended-role.md)
- [admin-1: A backup from before a rebuild stayed open, if the catalog had been recovered since](admin-1-backup-after-a-catalog-recovery.md)
- [admin-2: `revive-copy` gave a tenant's name to a second region](admin-2-revived-name.md)
- [admin-3: After a rebuild, a stand-in member erased a lost incarnation's directory, or a restored backup](admin-3-erased-backup.md)
- [admin-4: With `[[hosts]]`, a plain `up` ignored new secrets](admin-4-ignored-secrets.md)
- [admin-5: A namesake's deletion let the first deleted tenant return](admin-5-overwritten-witness-record.md)
- [application-1: After a move, a tenant's `REVOKE` of a membership revoked nothing](application-1-lost-grantor.md)
- [application-2: A login with `CREATEROLE` regained a revoked membership](application-2-member-with-createrole.md)
- [application-4: `PostgresClient` failed every block with `namedtuple_row` or `scalar_row`](application-4-row-factories.md)
- [application-5: One tenant's move restored a login's revoked access to another tenant](application-5-stale-foreign-group.md)
- [apps-6: A move drops session pooling](apps-6-lost-pool-mode.md)
- [audit-1: A torn WAL write counted as the one bad disk](audit-1-torn-wal-write.md)
- [audit-2: Interrupted rewinds elected the old disk of their source](audit-2-old-copy-source.md)
- [audit-3: A library block that ended with `psycopg.Rollback` kept unconfirmed reads](audit-3-rollback-skips-confirmation.md)
- [campaign-1: `wait` ignores a region's part](campaign-1-missing-part.md)
- [campaign-2: drained server refilled](campaign-2-drained-server-refilled.md)
- [campaign-3: a retried conversion erased an unmanaged database](campaign-3-retry-erases-database.md)
- [campaign-4: interrupted hook](campaign-4-interrupted-hook.md)
- [campaign-5: A second reinstallation kept the first one's version](campaign-5-reinstalled-version.md)
- [campaign-6: dropped health failure](campaign-6-dropped-health-failure.md)
- [campaign-7: Another operation's queued move stalls a drain](campaign-7-queued-move-stalls-drain.md)
- [campaign-8: drain without seal](campaign-8-drain-without-seal.md)
- [campaign-9: A tenant leaves its server after `tenant pin`](campaign-9-pin-during-move.md)
- [campaign-10: concurrent rebuilds](campaign-10-concurrent-rebuilds.md)
- [campaign-11](campaign-11-disabled-roles.md)
- [campaign-12: unchecked empty server](campaign-12-unchecked-empty-server.md)
- [campaign-13: a hook was killed by its own restart of PostgreSQL](campaign-13-restart-kills-hook.md)
- [campaign-14: `rebalance` and `fill` succeed without their goal](campaign-14-unbalanced-success.md)
- [campaign-15: A slot's spill files exceeded the file budget](campaign-15-spill-files.md)
- [campaign-16: A cordon during a rebuild is forgotten](campaign-16-cordon-during-rebuild.md)
- [campaign-17: A failed hook's background step erases a refilled server](campaign-17-surviving-hook.md)
- [campaign-18: An open rebalance disables the relief of file pressure](campaign-18-relief-beside-rebalance.md)
- [ci-1: A clone lost its WAL before its slot existed](ci-1-clone-before-slot.md)
- [ci-3: The statement of a client that cancelled and disconnected kept running](ci-3-dropped-cancel-request.md)
- [ci-4: A move that a type change rolled back did not name that cause](ci-4-unnamed-type-change.md)
- [ci-5: An instance that waited for a rewind blocked every promotion](ci-5-rewind-blocks-promotion.md)
- [ci-6: A crashed postmaster's PID kept its instance from starting](ci-6-stale-pid-file.md)
- [ci-7: `status` omitted PostgreSQL's held copies](ci-7-held-copies-not-reported.md)
- [ci-8: An agent survived a test's kill](ci-8-reused-pid.md)
- [ci-9: A former primary's error blocked a refill](ci-9-stale-usage-problem.md)
- [ci-10: `down` failed with a missing `/proc/PID/stat`](ci-10-missing-stat-file.md)
- [ci-11: A test's move finished before its target was killed](ci-11-takeover-before-a-kill.md)
- [ci-12: A test's wait for a promotion was cancelled by the standby](ci-12-snapshot-on-a-standby.md)
- [ci-13: A test's own pause made a router shed a request](ci-13-long-pause-at-a-failpoint.md)
- [ci-14: The object tests gave a dry run only 5 s](ci-14-dry-run-timeout.md)
- [ci-15: A PgBouncer outlived its supervisor, and kept the port](ci-15-orphaned-pgbouncer.md)
- [ci-16: The tests allowed a tenant list exactly the time that a silent agent adds to it](ci-16-tenant-list-timeout.md)
- [ci-17: Three tests failed after a stall of 1.2 s in their first cutover](ci-17-stall-before-a-lock-holder-ends.md)
- [ci-18: A test missed the clone that it had to pause](ci-18-missed-clone.md)
- [ci-20: A test's elapsed time omitted a commit](ci-20-start-time-after-setval.md)
- [ci-21: Three more tests could lose their paused agent to a takeover](ci-21-takeover-in-three-more-pauses.md)
- [ci-22: Tests gave a creation, an adoption or a move's submission only 5 s](ci-22-short-timeout-for-creations.md)
- [ci-23: The tests' connection helper failed while no agent answered](ci-23-tenant-without-a-url.md)
- [ci-30: A fast token rotation sent a token that the orchestrator had not yet read](ci-30-token-sent-before-its-reload.md)
- [ci-31: The garbage of earlier simulations stalled a test](ci-31-garbage-collection-pause.md)
- [client-1: A PgBouncer that starts during a cutover rejects the tenant's logins (open)](client-1-start-during-a-cutover.md)
- [client-3: A role without `CONNECT` gets a pooled session (open)](client-3-pooled-session-after-revocation.md)
- [clients-1: A cutover terminates library blocks](clients-1-terminated-blocks.md)
- [clients-2: A session cutover pauses for 31 s and ends a transaction](clients-2-session-cutover.md)
- [clients-3: A stale route writes to a released database](clients-3-released-database.md)
- [clients-4](clients-4-long-hash.md)
- [clients-5](clients-5-stored-password.md)
- [clients-6](clients-6-foreign-password.md)
- [clients-7: A large PUT with an `Upgrade` header gets two responses](clients-7-upgrade-offer.md)
- [clients-8: An abandoned cancel request ends PgBouncer](clients-8-pgbouncer-exit.md)
- [clients-9](clients-9-stalled-login.md)
- [clients-10: One tenant's unread responses refuse every tenant](clients-10-unread-responses.md)
- [clients-11: A role name that is not UTF-8 stops PgBouncer's updates](clients-11-role-encoding.md)
- [clients-12](clients-12-invalid-name.md)
- [clients-13](clients-13-full-disk.md)
- [clients-14](clients-14-resharding.md)
- [clients-15](clients-15-conditional-delete.md)
- [clients-16: A fragmented request exceeds the header limit](clients-16-fragmented-request.md)
- [closing-1: A tenant cannot return to a shared group whose only member is its creator](closing-1-self-granted-creator.md)
- [closing-2: A cutover releases a job's advisory lock while its transaction waits for a second one](closing-2-second-advisory-lock.md)
- [connector-1: A conditional PUT overwrote a concurrent SQL change](connector-1-conditional-put.md)
- [connector-2: A GET answered 404 during a table's rewrite](connector-2-read-during-a-rewrite.md)
- [connector-3: A cutover ended a pipelining session during its transaction](connector-3-pipelined-session.md)
- [connector-4: An idle client kept its tenant from moving](connector-4-idle-linked-client.md)
- [connector-5: A library block's snapshot preceded its first statement](connector-5-early-snapshot.md)
- [conversion-1: The rewrite of an unlogged GiST index stopped a server's writes](conversion-1-gist-rewrite-outage.md)
- [A superseded primary lowered an erased instance's stored position](copy-source-lowered.md)
- [core-1: A deposed primary answers 412](core-1-stale-refusal.md)
- [core-2: A primary that cannot flush is never replaced](core-2-failing-flush.md)
- [core-3: A paused worker stops every write](core-3-paused-worker.md)
- [core-4: One compaction stops every tenant's writes](core-4-compaction-stall.md)
- [core-5: A deposed primary exceeds its file budget](core-5-deposed-deletion.md)
- [core-6: One damaged manifest stops every tenant](core-6-damaged-manifest.md)
- [core-7: A target standby's restart rolls a move back](core-7-restarted-target-member.md)
- [core-8: Full standbys stop reads and drains](core-8-full-standbys.md)
- [core-9: Deleting rows fills the disk](core-9-compaction-fills-disk.md)
- [core-10: An emptied primary is neither replaced nor repaired](core-10-emptied-directory.md)
- [core-11: An unreadable sector is not repaired](core-11-unreadable-sector.md)
- [core-12: A replaced member never catches up](core-12-endless-catch-up.md)
- [core-13: After a catalog loss, a rebuild with another hook succeeded without running it](core-13-skipped-hook.md)
- [Open bugs under a CPU shortage or a burst of load](cpu-shortage-and-bursts.md)
- [cutover-1: A standby that was catching up closed its healthy primary](cutover-1-switched-segment.md)
- [cutover-3: A tablespace at a mount point stopped every agent](cutover-3-tablespace-mount-point.md)
- [cutover-4: A tenant with steady two-phase commits never moves](cutover-4-two-phase-commits.md)
- [cutover-5: A standby with a tablespace could never be cloned again](cutover-5-tablespace-prevents-clone.md)
- [cutover-7 and cutover-8: Instances that were being rewound counted as witnesses](cutover-7-empty-witnesses.md)
- [Cutovers and servers that waited beyond their bound](cutover-bounds.md)
- [A damaged last WAL frame and a lost disk lose a write](damaged-last-wal-frame.md)
- [dashboard-2: A cancelled move is reported as too late](dashboard-2-cancelled-move.md)
- [dashboard-3: An uncordon does not cancel a paused operation](dashboard-3-paused-uncordon.md)
- [dashboard-4: A confirmation cancels a rebuild that it never named](dashboard-4-stale-confirmation.md)
- [dashboard-5: A paused server hides its tenants](dashboard-5-paused-server.md)
- [dashboard-6: Enter opens another tenant](dashboard-6-exact-name.md)
- [dashboard-7: A paused move keeps copying](dashboard-7-paused-move.md)
- [dashboard-8: A drain repeats a cancelled move](dashboard-8-repeated-move.md)
- [dashboard-9: Dialogs omit effects](dashboard-9-omitted-effects.md)
- [dashboard-11: A preview ignores maintenance windows](dashboard-11-closed-window.md)
- [dashboard-12: A region that is down blocks the controls](dashboard-12-region-down.md)
- [dashboard-13: An open page omits a new region](dashboard-13-new-region.md)
- [dashboard-14: A drain is said to continue for a server that has left it](dashboard-14-recordoned-server.md)
- [dashboard-15: A late reply closes another confirmation](dashboard-15-late-reply.md)
- [dashboard-16: Stopped work is shown as running](dashboard-16-old-states.md)
- [deploy-1: Hosts disagree on ports](deploy-1-ports.md)
- [deploy-2: A waiting command blocks `supervise`](deploy-2-blocked-supervise.md)
- [differential-1: Two equal databases ran their foreign keys in different orders](differential-1-trigger-name-order.md)
- [docs 4: An adopted server's old disk serves direct clients until an agent checks it](docs-4-old-disk-before-an-agent.md)
- [drivers-1: The field of `EXTRACT` lost its case, and could run statements as a superuser](drivers-1-extract-field.md)
- [drivers-2: The `regclass` value of a dropped table looked like corruption](drivers-2-dropped-table-oid.md)
- [drivers-3: A partition with its own identity failed each upgrade, after a clean dry run](drivers-3-partition-identity.md)
- [drivers-4: An array whose NULL element was replaced kept its tenant from moving](drivers-4-array-null-flag.md)
- [drivers-5: After a move, JDBC updated the wrong column](drivers-5-reassigned-table-oid.md)
- [drivers-6: Two unnamed foreign keys to a partitioned table never moved](drivers-6-foreign-key-names.md)
- [drivers-7: A move failed a migration with a short `lock_timeout` (partly open)](drivers-7-short-lock-timeout.md)
- [drivers-8: A move's sessions counted toward a database's `CONNECTION LIMIT` (partly open)](drivers-8-connection-limit.md)
- [drivers-9: A move changed the JSON keys of a view](drivers-9-whole-row-of-join.md)
- [A server whose maintenance database lacks PL/pgSQL cannot be added](dropped-plpgsql-in-maintenance-database.md)
- [dropped-plpgsql: A database without PL/pgSQL never moved](dropped-plpgsql.md)
- [A restore with `--bump-revision` goes unnoticed](etcd-bumped-revision.md)
- [A failing etcd member blocks the other two](etcd-failing-member.md)
- [The etcd supervisor loses confirmed writes, or sets an intact directory aside](etcd-lost-writes.md)
- [extended-1: A restarted orchestrator answered that no server has the capacity](extended-1-first-heartbeats.md)
- [extended-2: The fault harness raised `KeyError`](extended-2-corrupted-overload-tenant.md)
- [extended-3: A PostgreSQL instance had two supervisors](extended-3-duplicate-process.md)
- [extended-4: A restarted stand-in member exited on a busy host](extended-4-slow-worker-exit.md)
- [extended-5: Three equal schemas shared no template](extended-5-unshared-template.md)
- [extended-6: An agent did not remove its rules from an edited `pg_hba.conf`](extended-6-hba-line-ends.md)
- [extended-7: A migration failed just as a move yielded to it](extended-7-dropped-read-view.md)
- [failover-1: A diverged standby confirmed commits that it did not have](failover-1-diverged-standby-confirms-commits.md)
- [failover-2: A preallocated WAL segment made an intact primary look damaged](failover-2-preallocated-segment.md)
- [final-1: A PostgreSQL instance with a damaged `installation.json` never starts](final-1-damaged-installation-file.md)
- [A stall of 0.8 s replaces a healthy primary (journal 32)](first-stall-of-a-primary.md)
- [Edits of the fleet file that were misapplied](fleet-file-edits.md)
- [`force-start` loses writes with an old catalog and an old member](forced-start-with-old-catalog.md)
- [A full disk stops the SQLite catalog](full-catalog-disk.md)
- [grants-1 and 2: One tenant's owner blocked the moves of others](grants-1-2-owner-counted-as-revoked.md)
- [grants-3: A paused library client kept the cutover's lock while idle](grants-3-idle-cutover-lock.md)
- [grants-4 and 5: A private group counted as shared, and a shared one as private](grants-4-5-shared-group-evidence.md)
- [history-1: forgotten server](history-1-forgotten-server.md)
- [history-2: A repeated `PUT` starts a second drain](history-2-repeated-submission.md)
- [history-3: A paused orchestrator applies abandoned requests](history-3-late-requests.md)
- [history-4](history-4-table-excluded.md)
- [history-5: `tenant show` names the wrong server for a time](history-5-copy-history.md)
- [history-6](history-6-cancelled-commit.md)
- [history-7: Clients read a row that a promotion removed](history-7-read-is-undone.md)
- [history-8: The rollback of a sole member is silent after an outage of the orchestrators](history-8-unobserved-rollback.md)
- [history-9: A source that had lost its handoff was a second writer](history-9-forgotten-handoff.md)
- [history-10: An old catalog forgets `region pause`](history-10-forgotten-pause.md)
- [history-11: A stale WAL receiver blocked every promotion](history-11-stale-wal-receiver.md)
- [history-12: A resumed primary undid a promotion](history-12-resumed-primary.md)
- [history-13: A single PostgreSQL instance served an old disk](history-13-old-disk-of-one-instance.md)
- [history-14: `tenant create` succeeds from an old catalog](history-14-creation-from-old-catalog.md)
- [history-15](history-15-superseded-read.md)
- [history-16: a server that was declared lost acknowledged writes](history-16-lost-server-acknowledges.md)
- [history-17: An asynchronous promotion lost writes, and their ETags recurred](history-17-recurring-etags.md)
- [history-18: abandoned deletion](history-18-abandoned-deletion.md)
- [history-19: A drain blames capacity while its target is down](history-19-unavailable-target.md)
- [A tenant stayed under its import's name](import-name-taken.md)
- [last-1: An index missed rows if its function read a setting in two more ways](last-1-settings-in-defaults.md)
- [last-2: A view with `SEARCH` before its `CYCLE` marks never moved](last-2-search-before-cycle.md)
- [last-3: A setting that named an absent tablespace rolled a move back](last-3-absent-tablespace-in-a-setting.md)
- [last-4: Moves roll back after `plpgsql` is dropped from a maintenance database](last-4-plpgsql-dropped-later.md)
- [leads-1: A superseded password read a tenant after its return](leads-1-intermediate-password.md)
- [leads-3: Values and a view that PostgreSQL cannot restore rolled a move back](leads-3-rejected-input.md)
- [ledger-1: A lost catalog released a copy that had been handed off](ledger-1-catalog-loss-releases-a-hold.md)
- [ledger-2: A superseded primary rejected requests of the data API](ledger-2-rejection-by-a-superseded-primary.md)
- [ledger-3: `declare-lost` accepted a running PostgreSQL server](ledger-3-running-postgres-declared-lost.md)
- [limits-1: Moves of tenants with a `CONNECTION LIMIT` make `pg_basebackup` fail](limits-1-senders-for-a-backup.md)
- [limits-2: A client that cancels a statement during a cutover is disconnected](limits-2-cancel-during-a-cutover.md)
- [limits-3: A source's fast restart takes 60 s if its agent is paused during a stream](limits-3-shutdown-with-a-paused-agent.md)
- [logins-1: `tenant create --owner` gave a role a second hash](logins-1-second-hash.md)
- [logins-2: The target of a rolled-back move refused `tenant create --owner`](logins-2-creation-after-rollback.md)
- [logins-3: A role that was dropped after a rotation read its tenant again](logins-3-dropped-after-rotation.md)
- [logins-4: A shared owner's last revoked member regained access](logins-4-shared-owners-member.md)
- [logins-5: `tenant adopt` left the owner without a password](logins-5-adopted-owner.md)
- [logins-6: Writes failed without `UPDATE` on the LSN sequence](logins-6-sequence-privilege.md)
- [logins-7: A paused watchdog blocks PgBouncer](logins-7-paused-watchdog.md)
- [A sequence that was ahead of the clock grew with every session](lsn-sequence-overflow.md)
- [membership-1: A return replaced a correct grantor with the superuser](membership-1-replaced-grantor.md)
- [membership-2: An administrator that owned a database blocked an upgrade from version 15](membership-2-administrator-owns-a-database.md)
- [membership-3: Another customer's login with `CREATEROLE` read an arriving tenant](membership-3-member-with-createrole.md)
- [membership-4: A lost grantor in a nested group, and two unhelpful errors](membership-4-smaller-cases.md)
- [mutation-1: The simulation stopped testing the ledger verdict](mutation-1-forgotten-handoff.md)
- [nested-path: An index got wrong entries if one function set the path for another](nested-path-in-index-builds.md)
- [operator-1: A conversion waited for a stopped PostgreSQL, and `status` reported nothing](operator-1-conversion-waits-silently.md)
- [operator-2: No tenant could return to a server whose roles `pg_dumpall` had restored](operator-2-restored-disabled-roles.md)
- [operator-3: The adoption that a blocked drain asks for was refused](operator-3-adoption-during-a-drain.md)
- [operator-4: No procedure rotated the generated passwords](operator-4-generated-passwords.md)
- [ops-1: After a move, the data API logs in as a superuser](ops-1-router-as-superuser.md)
- [ops-2: A catalog on an existing etcd is never rebuilt](ops-2-etcd-operation-limit.md)
- [ops-3: "Add an orchestrator" cannot finish](ops-3-added-orchestrator.md)
- [ops-4: `supervise` stays on the old release](ops-4-outdated-supervisor.md)
- [ops-5: The upgrade's `region pause` is refused](ops-5-pause-before-upgrade.md)
- [ops-6: The webhook skips final states](ops-6-webhook-skips-states.md)
- [ops-7: A replaced host leaves PostgreSQL without a primary](ops-7-replaced-host.md)
- [ops-8: A capital letter in a host's name prevents every promotion](ops-8-upper-case-host.md)
- [ops-9: No instance could start while the first etcd member was down](ops-9-first-etcd-member.md)
- [ops-10: An old catalog leaves a refilled server `rebuilding`](ops-10-old-catalog-strands-server.md)
- [ops-11: A silent region delays tenant commands by 20 s](ops-11-silent-region.md)
- [orm-1: After a move, Django and SQLAlchemy misread `hstore`](orm-1-cached-type-oids.md)
- [orm-2: A restarted PgBouncer answered that a moved tenant does not exist](orm-2-missed-move.md)
- [orm-3: `tenant pool-mode` exited before the mode applied](orm-3-pool-mode-applied-late.md)
- [partition-1: A lost PgBouncer host kept its transactions' locks](partition-1-locks-of-a-lost-host.md)
- [partition-2: A library block waited for a lost primary after the promotion (also connector-6)](partition-2-block-on-a-lost-primary.md)
- [partition-3: A PostgreSQL primary whose disk hangs is not replaced](partition-3-hung-disk.md)
- [partition-4: A replaced PgBouncer rejected valid logins](partition-4-replaced-pgbouncer.md)
- [partition-5: `status` reported a healthy app server as stopped](partition-5-false-app-server-problem.md)
- [partition-6: `status` showed no problem while a PgBouncer could not reach the primary](partition-6-unreachable-primary.md)
- [journal 24: A paused supervisor ends PgBouncer for its whole shard](paused-pgbouncer-supervisor.md)
- [An additional orchestrator moves PgBouncers](pgbouncer-hosts.md)
- [pgcheck-1: A move ran a tenant's cast to `json` as a superuser](pgcheck-1-cast-to-json.md)
- [pgcheck-2: A rolled-back export left its views in the source database](pgcheck-2-leftover-read-views.md)
- [pgcheck-3: No primary after a power loss during a transaction with many savepoints](pgcheck-3-overflowed-subtransactions.md)
- [pgcheck-4: The replication block kept an intact primary closed](pgcheck-4-blocked-standby.md)
- [pgcheck-5: The privilege `MAINTAIN` refused moves, and an upgrade took it from owners](pgcheck-5-maintain-privilege.md)
- [pgcheck-6: An intact index on `citext` was refused](pgcheck-6-citext-index.md)
- [Copied statistics of a hash index crashed the target](pgcopy-1-hash-index-statistics.md)
- [VACUUM FULL during a dump emptied large objects](pgcopy-2-large-object-rewrite.md)
- [Moved regtype values named other tables](pgcopy-3-regtype-values.md)
- [pgcopy-4: A large table never moved to 16.4](pgcopy-4-parallel-index-builds.md)
- [pgcopy-5 and access-10: A move or dry run aborted a migration](pgcopy-5-migration-deadlock.md)
- [Tables that swapped names lost later writes](pgcopy-6-swapped-tables.md)
- [pgcopy-7: Temporary views filled the source's lock table](pgcopy-7-read-views-fill-lock-table.md)
- [A moved jsonpath changed its meaning](pgcopy-8-jsonpath-text.md)
- [A temporary table's comment rolled moves back](pgcopy-9-temporary-comments.md)
- [pgcopy-10: `temp_buffers` prevented a move](pgcopy-10-owner-settings.md)
- [pgcopy-11: `ICU_LOCALE 'en_US'` prevented an upgrade](pgcopy-11-icu-locale-name.md)
- [pgcopy-12: Ordinary schemas never moved](pgcopy-12-ordinary-schemas.md)
- [A downgrade made an infinite interval finite](pgcopy-13-infinite-interval.md)
- [Unique indexes changed their order](pgcopy-14-index-order.md)
- [pgcopy-15: `VACUUM FULL` counted as a schema change](pgcopy-15-rewrite-clears-missing-value.md)
- [A tenant got another tenant's definitions](pgcopy-16-replaced-template.md)
- [pgcopy-17: A type change crashed the source](pgcopy-17-stale-read-view.md)
- [pgcopy-18: A superuser's table with a function index never moved](pgcopy-18-superuser-table-grants.md)
- [A patched template kept a dropped table's OID](pgcopy-19-oid-array-constants.md)
- [pgcopy-20: A rewrite during a round caused a duplicate key](pgcopy-20-rewrite-during-round.md)
- [pgfault-1: A primary that Patroni restarted was not compared with its standby](pgfault-1-own-patroni-old-disk.md)
- [pgfault-2: A diverged instance blocked every promotion](pgfault-2-diverged-instance.md)
- [pgfault-3: An unsynced clone counted as complete](pgfault-3-unsynced-clone.md)
- [pgfault-4: A partial reinstallation erased a refilled server](pgfault-4-partial-reinstallation.md)
- [pgfault-5: An interrupted erasure blocked every start](pgfault-5-interrupted-erasure.md)
- [pgfault-6: a slow standby held a cutover](pgfault-6-slow-standby.md)
- [pgfault-7 and cutover-3: files that the measurement missed, or could not read](pgfault-7-orphan-directories.md)
- [pgfault-9: a paused backend kept its tenant frozen](pgfault-9-paused-backend.md)
- [pgfault-10: A standby that could not start was never cloned](pgfault-10-standby-cannot-start.md)
- [pgfault-11: A clean restart emptied unlogged tables](pgfault-11-unlogged-tables.md)
- [pgfault-12: agents could not take over a server without free connections](pgfault-12-no-free-connection.md)
- [pgfault-13: Damaged WAL hid a divergence](pgfault-13-damaged-wal.md)
- [pgfault-14: an open `ALTER DATABASE ... SET` committed on the old copy](pgfault-14-setting-on-old-copy.md)
- [pgfault-15: `force-promotion` was ignored](pgfault-15-ignored-force-promotion.md)
- [pool-reset: asyncpg raised an error after a successful commit (partly open)](pool-reset-after-commit.md)
- [pooler-1: A session-pooled tenant whose transactions use two connections does not move](pooler-1-dependent-sessions.md)
- [pooler-2: A revoked login that owns a database reads a moved tenant](pooler-2-revoked-owner.md)
- [pooler-password: `status` did not report a rejected password of `tenantshift_sidecar`](pooler-password-rejected.md)
- [Direct writes to PostgreSQL's catalogs](postgres-catalog-writes.md)
- [A rewrite during a slot's creation broke its stream](postgres-ddl-during-slot-creation.md)
- [Verification omitted definitions, and trusted what it did not list](postgres-definition-inventory.md)
- [A key with an implicit cast could not move under writes](postgres-implicit-cast-of-key.md)
- [An index was rebuilt with other entries](postgres-irreproducible-indexes.md)
- [A renamed schema could hide a streamed change](postgres-renamed-schema-in-stream.md)
- [A slot kept all WAL under `synchronous_standby_names = '*'`](postgres-slot-under-wildcard-standby.md)
- [A stored OID named another object after a move](postgres-stored-oids.md)
- [private-type-schema: A superuser's table with a type in a private schema never moved](private-type-schema.md)
- [quarantine-1: A released database was fenced after a catalog rollback](quarantine-1-released-database-fenced.md)
- [recheck-1: A rewound instance was not cloned after it lost its data directory](recheck-1-copied-stamp.md)
- [recheck-2: A tenant whose OIDs span millions did not move](recheck-2-widely-spread-oids.md)
- [recheck-3: A creation while a server is down gives a role a second hash](recheck-3-creation-during-an-outage.md)
- [recheck-4: A rewind deleted another cluster's tablespace](recheck-4-rewind-deletes-other-cluster.md)
- [record-1: A restored PostgreSQL source was a second writer](record-1-restarted-postgres-source.md)
- [record-2: A server that had lost commits waited for the target of one move](record-2-whole-server-waits-for-a-target.md)
- [record-3: A prepared GRANT blocked a deletion for ever](record-3-prepared-grant-blocks-deletion.md)
- [record-4: A rebuilt catalog claimed that a tenant had been created again](record-4-false-recreation-after-rebuild.md)
- [record-5: A catalog on a full disk advised moving its directory away](record-5-catalog-starts-on-a-full-disk.md)
- [record-5: An instance whose tablespace outlived its data directory was never cloned](record-5-surviving-tablespace.md)
- [record-6: A standby with an old or empty tablespace was promoted](record-6-old-tablespace-disk.md)
- [recovered-1: A rebuild during a rolling restart split a stand-in replica group](recovered-1-mixed-replica-group.md)
- [recovered-2: `supervise` could undo a `down` that exited 0](recovered-2-supervise-undoes-down.md)
- [recovered-3: After a catalog loss, `declare-lost` did not end the other servers' outage](recovered-3-lost-server-stayed-expected.md)
- [recovery-1: `declare-lost` activated a half-updated import](recovery-1-partial-import-revived.md)
- [recovery-2: A disk from before a catalog rebuild overwrites the catalog](recovery-2-disk-before-recovery.md)
- [recovery-3: removed last copy](recovery-3-removed-last-copy.md)
- [recovery-4: Two regions have a tenant of one name](recovery-4-duplicate-name.md)
- [recovery-5 and access-12: `tenant delete` never ended](recovery-5-deletion-never-ends.md)
- [recovery-6: The upgrade left PostgreSQL down](recovery-6-missing-certificates.md)
- [recovery-7: A rebuilt PostgreSQL server that starts late never rejoins](recovery-7-late-rebuilt-server.md)
- [recovery-8: A server erases its latest disk after running with an empty directory](recovery-8-latest-disk-erased.md)
- [recovery-9: lost tenant copy deleted](recovery-9-lost-tenant-copy-deleted.md)
- [recovery-10: A restored tenant's role stays `NOLOGIN`](recovery-10-restored-logins.md)
- [recovery-11: a catalog rebuild gave a half-created database its final name](recovery-11-half-created-database.md)
- [refix-1: An unrelated idle lock holder keeps a session-pooled tenant from moving](refix-1-idle-lock-holder.md)
- [refix-2: After a catalog rollback, `catalog restore` omitted the backup's windows](refix-2-windows-after-a-rollback.md)
- [Checks of `tenant release`, `declare-lost` and `fill` that did not hold](release-and-loss-checks.md)
- [A stalled router closes quiet tenants' connections](replaced-quiet-connections.md)
- [A move rounded seg values](reports-1-lossy-extension-text.md)
- [reports-2: A stale primary streams over its standby (also ci-2)](reports-2-overwritten-standby.md)
- [reports-3: one PostgreSQL instance could be added as two servers](reports-3-instance-added-twice.md)
- [restart-1: As root, a server with standbys never started below a directory such as /root](restart-1-private-state-directory.md)
- [restart-2: An instance that waited for a peer ignored a restored `installation.json`](restart-2-restored-installation-file.md)
- [restore-1: A library block that abandons a stream succeeds without a commit](restore-1-abandoned-stream.md)
- [restore-2: One tenant's prepared `GRANT` kept a restarted server down](restore-2-prepared-grant-of-a-held-copy.md)
- [restore-3: A restored source with a synchronous standby was a second writer](restore-3-restored-source-with-a-standby.md)
- [review-1: A healed partition erased intact standbys](review-1-erased-standbys.md)
- [review-2: A view in the maintenance database runs as a superuser](review-2-closure-table.md)
- [review-3: the last copy was dropped on the ledger's evidence alone](review-3-ledger-confirms-missing-database.md)
- [review-4: An uncommitted password change blocks a server's imports](review-4-locked-role.md)
- [rotation-1: PgBouncer's route returned to a superseded primary](rotation-1-route-to-a-superseded-primary.md)
- [rotation-2: PgBouncer kept a password that a restore had undone](rotation-2-recurring-generation.md)
- [rows-1: The data API refused writes to a table that was created through SQL](rows-1-missing-sequence.md)
- [runbook-1: A replicated stand-in server could not be restored from backups](runbook-1-all-members-restored.md)
- [runbook-2: `declare-lost` reported a live tenant as deleted](runbook-2-loss-report-during-recovery.md)
- [runbook-3: `restart` did not repair a two-instance server after a host was replaced](runbook-3-restart-after-a-replaced-host.md)
- [runbook-4: PgBouncer kept routes that the catalog and the servers had lost](runbook-4-routes-of-a-lost-history.md)
- [runbook-5: One prepared `GRANT` kept a quarantine from closing any database](runbook-5-locked-row-prevents-closure.md)
- [runbook-6: The data API answered 404 to a write that a trigger skipped](runbook-6-write-skipped-by-a-trigger.md)
- [runbook-7: A recovery to before `tenant adopt` left a departed tenant's database open](runbook-7-recovery-before-adoption.md)
- [runbook-8: Old disks of all instances of a server were served silently](runbook-8-old-disks-of-all-instances.md)
- [runbook-9: `status` had no problem while PgBouncer could not read its TLS key](runbook-9-unreadable-tls-file.md)
- [schema-1: A geography with an SRID other than 4326 no longer moved](schema-1-emptied-reference-systems.md)
- [schema-2: An index that read no setting was refused for reading one](schema-2-false-setting-readers.md)
- [schema-3: A function in a default argument lost its path during an index build](schema-3-path-of-default-arguments.md)
- [schema-4: The search for readers of settings took minutes](schema-4-cubic-search.md)
- [schema-5: A cyclic array constant with a repeated name rolled a move back](schema-5-adjacent-placeholders.md)
- [sequence-1: An erased server and a catalog recovery waited for each other](sequence-1-erased-server-blocks-a-recovery.md)
- [sequence-2: A replaced catalog made intact members erase their tenants](sequence-2-replaced-catalog-erases-tenants.md)
- [sequence-3: A hook that failed after restarting PostgreSQL was never retried](sequence-3-retry-after-reinstallation.md)
- [sequence-4: No rebuild succeeded after an erasing hook had failed](sequence-4-deletions-after-failed-hook.md)
- [sequence-5: A stale route to an erased server got an SQL error](sequence-5-stale-route-to-erased-server.md)
- [sequence-6: `server reinstall` erased nothing or never ended after a catalog loss](sequence-6-reinstallation-after-a-catalog-loss.md)
- [session-1: A cutover released an advisory lock while its holder's transaction ran](session-1-released-advisory-lock.md)
- [session-2: A cutover commits half of a pipelined batch (open on PgBouncer 1.18)](session-2-half-of-a-pipelined-batch.md)
- [session-3: A session-pooled tenant with many waiters for one advisory lock did not move](session-3-many-lock-waiters.md)
- [docs 8, 10 and 24: Shared groups, address rules and one hash for each role name](shared-roles-and-address-rules.md)
- [A silent PgBouncer holds every move of its shard](silent-pgbouncer.md)
- [simulation-1: A member whose disk has space again stays out of sync](simulation-1-outdated-flush-failure.md)
- [simulation-2: An intact server stays quarantined after a catalog rollback](simulation-2-quarantine-after-recovery.md)
- [simulation-3: A diverged standby never catches up](simulation-3-repeated-frame.md)
- [Restores, webhooks, removals and revocations that did the wrong thing](small-operator-mistakes.md)
- [Clients waited without limit on a superseded primary](superseded-primary-that-runs.md)
- [A stopped clock extends a lease, and an adopted primary starts unchecked](suspended-clocks-and-unchecked-starts.md)
- [synced-1: One missed probe erases a former primary with a torn WAL write](synced-1-brief-absence.md)
- [synced-2: While a standby hangs, the stored flush position is 1.5 s old](synced-2-late-flush-position.md)
- [A failed writeback is invisible before Linux 5.8](syncfs-on-old-kernels.md)
- [tools-1: `catalog restore` brought back maintenance windows that were cleared](tools-1-restored-windows.md)
- [tools-2: After a catalog recovery, a repeated deletion erased a later tenant of that name](tools-2-namesake-after-a-recovery.md)
- [tools-3: After `catalog restore`, a member from before a rebuild stops its server (open)](tools-3-restore-before-start.md)
- [tools-4: `supervise` could still undo `down NAME`](tools-4-down-of-one-process.md)
- [tools-5: A library block that ran `COMMIT` or `ROLLBACK` itself kept unconfirmed reads](tools-5-block-with-sql-commit.md)
- [tools-6: A released tenant returns with its data from before a move (open)](tools-6-released-tenant-returns.md)
- [torn-1: After `force-promotion`, a torn former primary was never cloned](torn-1-torn-primary-is-never-cloned.md)
- [torn-2: Damage far before the stored flush position passed for a torn write](torn-2-damage-passes-for-a-torn-write.md)
- [torn-3: After a power loss, WAL damage passed for a torn write](torn-3-unsynced-flush-position.md)
- [trace-1: A majority waits, and `status` does not say why](trace-1-unnamed-absent-member.md)
- [trace-2: A library block succeeded although nothing was committed](trace-2-block-succeeds-without-commit.md)
- [trace-3: A postmaster admits no session after SIGTERM or SIGSTOP](trace-3-postmaster-admits-no-session.md)
- [trace-4: The data API answers 404 to the DELETE of a row that exists](trace-4-delete-answers-404.md)
- [types-1: A table without privileges could not be used or granted after a move](types-1-empty-acl.md)
- [types-2: Keeping type OIDs changed the data in constants](types-2-data-in-constants.md)
- [types-3: A view with `CYCLE ... TO 'Y' DEFAULT 'N'` never moved](types-3-cycle-marks.md)
- [types-4: Every move to a server with an old minor release of `psql` failed](types-4-old-psql.md)
- [types-5: Types got new OIDs if an extension's script stored a value](types-5-values-of-extensions.md)
- [unquoted-names: On an old minor release, an XML namespace ran statements as a superuser](unquoted-names.md)
- [Failures of an instance that nobody reported](unreported-instance-failures.md)
- [Failing workflows are only logged](unreported-workflow-failures.md)
- [upgrade-1: An upgraded agent could not read its ledger](upgrade-1-replay-with-newer-checks.md)
- [upgrade-2: A catalog backup brought back a deleted tenant](upgrade-2-backup-restores-deleted-tenant.md)
- [upgrade-3: A drained PostgreSQL server was quarantined after its erasure](upgrade-3-erased-server-is-quarantined.md)
- [upgrade-4: The documented hook is not found, and a new wheel is not installed](upgrade-4-deployment-steps.md)
- [verify-1: A repeated `fill` or `rebalance` skips a region](verify-1-repeated-fill-skips-region.md)
- [verify-2: A drain waits for a drained server without a reason](verify-2-drain-without-reason.md)
- [verify-3: A refused `tenant pin` stays](verify-3-refused-pin-stays.md)
- [verify-4: A member without its `tenants` directory is never repaired](verify-4-missing-tenants-directory.md)
- [verify-5: A region duplicates the names of one that was added later](verify-5-name-in-new-region.md)
- [verify-6: The dashboard shows an operation with an attached part as unknown](verify-6-attached-part.md)
- [verify-7: `status` omits a flush that fails on every member](verify-7-unreported-flush.md)
- [witness-1: A returning server's old deletion removed a live tenant of that name](witness-1-deletion-removes-a-namesake.md)
- [witness-2: `declare-lost` gave advice that did not apply](witness-2-advice-for-an-instance-without-logins.md)
