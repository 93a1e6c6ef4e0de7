# Bugs: Recovery from old or lost disks

- [admin-1: A backup from before a rebuild stayed open, if the catalog had been recovered since](admin-1-backup-after-a-catalog-recovery.md)
- [admin-5: A namesake's deletion let the first deleted tenant return](admin-5-overwritten-witness-record.md)
- [`force-start` loses writes with an old catalog and an old member](forced-start-with-old-catalog.md)
- [history-1: forgotten server](history-1-forgotten-server.md)
- [history-5: `tenant show` names the wrong server for a time](history-5-copy-history.md)
- [history-8: The rollback of a sole member is silent after an outage of the orchestrators](history-8-unobserved-rollback.md)
- [history-9: A source that had lost its handoff was a second writer](history-9-forgotten-handoff.md)
- [history-10: An old catalog forgets `region pause`](history-10-forgotten-pause.md)
- [history-13: A single PostgreSQL instance served an old disk](history-13-old-disk-of-one-instance.md)
- [history-14: `tenant create` succeeds from an old catalog](history-14-creation-from-old-catalog.md)
- [ledger-1: A lost catalog released a copy that had been handed off](ledger-1-catalog-loss-releases-a-hold.md)
- [ledger-3: `declare-lost` accepted a running PostgreSQL server](ledger-3-running-postgres-declared-lost.md)
- [partition-5: `status` reported a healthy app server as stopped](partition-5-false-app-server-problem.md)
- [record-2: A server that had lost commits waited for the target of one move](record-2-whole-server-waits-for-a-target.md)
- [record-4: A rebuilt catalog claimed that a tenant had been created again](record-4-false-recreation-after-rebuild.md)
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
- [refix-2: After a catalog rollback, `catalog restore` omitted the backup's windows](refix-2-windows-after-a-rollback.md)
- [Checks of `tenant release`, `declare-lost` and `fill` that did not hold](release-and-loss-checks.md)
- [runbook-1: A replicated stand-in server could not be restored from backups](runbook-1-all-members-restored.md)
- [runbook-8: Old disks of all instances of a server were served silently](runbook-8-old-disks-of-all-instances.md)
- [sequence-1: An erased server and a catalog recovery waited for each other](sequence-1-erased-server-blocks-a-recovery.md)
- [sequence-2: A replaced catalog made intact members erase their tenants](sequence-2-replaced-catalog-erases-tenants.md)
- [sequence-3: A hook that failed after restarting PostgreSQL was never retried](sequence-3-retry-after-reinstallation.md)
- [sequence-4: No rebuild succeeded after an erasing hook had failed](sequence-4-deletions-after-failed-hook.md)
- [sequence-5: A stale route to an erased server got an SQL error](sequence-5-stale-route-to-erased-server.md)
- [sequence-6: `server reinstall` erased nothing or never ended after a catalog loss](sequence-6-reinstallation-after-a-catalog-loss.md)
- [Restores, webhooks, removals and revocations that did the wrong thing](small-operator-mistakes.md)
- [tools-1: `catalog restore` brought back maintenance windows that were cleared](tools-1-restored-windows.md)
- [tools-2: After a catalog recovery, a repeated deletion erased a later tenant of that name](tools-2-namesake-after-a-recovery.md)
- [tools-3: After `catalog restore`, a member from before a rebuild stops its server](tools-3-restore-before-start.md)
- [tools-6: A released tenant returns with its data from before a move](tools-6-released-tenant-returns.md)
- [witness-1: A returning server's old deletion removed a live tenant of that name](witness-1-deletion-removes-a-namesake.md)
- [witness-2: `declare-lost` gave advice that did not apply](witness-2-advice-for-an-instance-without-logins.md)
