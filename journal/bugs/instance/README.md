# Bugs: PostgreSQL instances and their disks

- [audit-1: A torn WAL write counted as the one bad disk](audit-1-torn-wal-write.md)
- [audit-2: Interrupted rewinds elected the old disk of their source](audit-2-old-copy-source.md)
- [cutover-3: A tablespace at a mount point stopped every agent](cutover-3-tablespace-mount-point.md)
- [cutover-5: A standby with a tablespace could never be cloned again](cutover-5-tablespace-prevents-clone.md)
- [cutover-7 and cutover-8: Instances that were being rewound counted as witnesses](cutover-7-empty-witnesses.md)
- [final-1: A PostgreSQL instance with a damaged `installation.json` never starts](final-1-damaged-installation-file.md)
- [limits-3: A source's fast restart takes 60 s if its agent is paused during a stream](limits-3-shutdown-with-a-paused-agent.md)
- [partition-3: A PostgreSQL primary whose disk hangs is not replaced](partition-3-hung-disk.md)
- [pgfault-3: An unsynced clone counted as complete](pgfault-3-unsynced-clone.md)
- [pgfault-5: An interrupted erasure blocked every start](pgfault-5-interrupted-erasure.md)
- [pgfault-6: a slow standby held a cutover](pgfault-6-slow-standby.md)
- [pgfault-7 and cutover-3: files that the measurement missed, or could not read](pgfault-7-orphan-directories.md)
- [pgfault-10: A standby that could not start was never cloned](pgfault-10-standby-cannot-start.md)
- [pgfault-13: Damaged WAL hid a divergence](pgfault-13-damaged-wal.md)
- [recheck-1: A rewound instance was not cloned after it lost its data directory](recheck-1-copied-stamp.md)
- [recheck-4: A rewind deleted another cluster's tablespace](recheck-4-rewind-deletes-other-cluster.md)
- [record-5: An instance whose tablespace outlived its data directory was never cloned](record-5-surviving-tablespace.md)
- [record-6: A standby with an old or empty tablespace was promoted](record-6-old-tablespace-disk.md)
- [A stalled router closes quiet tenants' connections](replaced-quiet-connections.md)
- [restart-1: As root, a server with standbys never started below a directory such as /root](restart-1-private-state-directory.md)
- [restart-2: An instance that waited for a peer ignored a restored `installation.json`](restart-2-restored-installation-file.md)
- [review-1: A healed partition erased intact standbys](review-1-erased-standbys.md)
- [rewound-1: A standby that was inconsistent after its rewind blocked the promotion](rewound-1-inconsistent-standby.md)
- [synced-1: One missed probe erases a former primary with a torn WAL write](synced-1-brief-absence.md)
- [synced-2: While a standby hangs, the stored flush position is 1.5 s old](synced-2-late-flush-position.md)
- [torn-1: After `force-promotion`, a torn former primary was never cloned](torn-1-torn-primary-is-never-cloned.md)
- [torn-2: Damage far before the stored flush position passed for a torn write](torn-2-damage-passes-for-a-torn-write.md)
- [torn-3: After a power loss, WAL damage passed for a torn write](torn-3-unsynced-flush-position.md)
- [trace-3: A postmaster admits no session after SIGTERM or SIGSTOP](trace-3-postmaster-admits-no-session.md)
