# Bugs: Stand-in server

- [admin-3: After a rebuild, a stand-in member erased a lost incarnation's directory, or a restored backup](admin-3-erased-backup.md)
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
- [A damaged last WAL frame and a lost disk lose a write](damaged-last-wal-frame.md)
- [A stall of 0.8 s replaces a healthy primary (journal 32)](first-stall-of-a-primary.md)
- [history-16: a server that was declared lost acknowledged writes](history-16-lost-server-acknowledges.md)
- [mutation-1: The simulation stopped testing the ledger verdict](mutation-1-forgotten-handoff.md)
- [runbook-2: `declare-lost` reported a live tenant as deleted](runbook-2-loss-report-during-recovery.md)
- [simulation-1: A member whose disk has space again stays out of sync](simulation-1-outdated-flush-failure.md)
- [simulation-2: An intact server stays quarantined after a catalog rollback](simulation-2-quarantine-after-recovery.md)
- [simulation-3: A diverged standby never catches up](simulation-3-repeated-frame.md)
- [A failed writeback is invisible before Linux 5.8](syncfs-on-old-kernels.md)
- [trace-1: A majority waits, and `status` does not say why](trace-1-unnamed-absent-member.md)
- [verify-4: A member without its `tenants` directory is never repaired](verify-4-missing-tenants-directory.md)
- [verify-7: `status` omits a flush that fails on every member](verify-7-unreported-flush.md)
