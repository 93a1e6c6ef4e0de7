# partition-3: A PostgreSQL primary whose disk hangs is not replaced

**Found by** the `partition` tester, a model. With the primary's file system frozen, nothing committed for the 63 s observed. Commits resumed 1 s after the thaw.

**Cause.** Patroni renews the leader lock without a write to that disk.

**Fix.** Each supervisor overwrites one sector every second, in a thread. If a write lasts 30 s and the WAL has not advanced for 20 s, the leader's supervisor
sends `SIGKILL` to Patroni and all of PostgreSQL's processes, and then releases the lock. A process in such a write cannot exit, but runs no more code. So the
promotion follows the rules for a crash. The supervisor logs only afterwards, and starts the instance once the disk has answered and those processes have exited.
With the device below the file system frozen, clients wrote again after 33 s, and none of 1,857 acknowledged writes was lost.

It kills nothing unless etcd answers, Patroni is not paused, and a majority of the instances are verified standbys without a write of 10 s in the last 10 minutes.
So a disk that they share demotes nobody, and with three instances the next replacement waits 10 minutes. With asynchronous replication, one such standby
must have all of the primary's WAL. After 10 s, `/healthz` and `status` on that host name the disk.

**Rejected.** An immediate shutdown: the postmaster writes its lock file before it signals the backends, which could commit after the thaw.

**Cost.** One synchronous write a second for each instance. A snapshot that freezes only the primary's file system for 30 s causes a failover.

**Remainder.** Only the disk of the instance's directory is probed, not one that has only `pg_wal` or a tablespace. A supervisor that itself blocks on that disk
first, as in a log line or an uncached read, does nothing. Of two synchronous instances, the standby could not commit alone, so the primary stays.

**Test.** `test_primary_whose_disk_hangs_is_replaced` in tests/postgres/failover/test_lost_hosts.py, tests/postgres/instance/test_hung_disks.py, and in tests/unit/postgres,
test_disk_probe.py and test_promotion_rules.py.
