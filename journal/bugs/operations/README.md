# Bugs: Operations and campaigns

- [admin-2: `revive-copy` gave a tenant's name to a second region](admin-2-revived-name.md)
- [admin-4: With `[[hosts]]`, a plain `up` ignored new secrets](admin-4-ignored-secrets.md)
- [A blocked reason outlived its cause](blocked-reason-outlives-cause.md)
- [New tenants were placed in a region that was added later](implicit-region.md)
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
- [conversion-1: The rewrite of an unlogged GiST index stopped a server's writes](conversion-1-gist-rewrite-outage.md)
- [history-2: A repeated `PUT` starts a second drain](history-2-repeated-submission.md)
- [history-3: A paused orchestrator applies abandoned requests](history-3-late-requests.md)
- [history-18: abandoned deletion](history-18-abandoned-deletion.md)
- [history-19: A drain blames capacity while its target is down](history-19-unavailable-target.md)
- [operator-1: A conversion waited for a stopped PostgreSQL, and `status` reported nothing](operator-1-conversion-waits-silently.md)
- [pgfault-4: A partial reinstallation erased a refilled server](pgfault-4-partial-reinstallation.md)
- [pgfault-11: A clean restart emptied unlogged tables](pgfault-11-unlogged-tables.md)
- [pgfault-12: agents could not take over a server without free connections](pgfault-12-no-free-connection.md)
- [runbook-3: `restart` did not repair a two-instance server after a host was replaced](runbook-3-restart-after-a-replaced-host.md)
- [tools-4: `supervise` could still undo `down NAME`](tools-4-down-of-one-process.md)
- [Failing workflows are only logged](unreported-workflow-failures.md)
- [verify-1: A repeated `fill` or `rebalance` skips a region](verify-1-repeated-fill-skips-region.md)
- [verify-2: A drain waits for a drained server without a reason](verify-2-drain-without-reason.md)
- [verify-3: A refused `tenant pin` stays](verify-3-refused-pin-stays.md)
- [verify-5: A region duplicates the names of one that was added later](verify-5-name-in-new-region.md)
- [verify-6: The dashboard shows an operation with an attached part as unknown](verify-6-attached-part.md)
