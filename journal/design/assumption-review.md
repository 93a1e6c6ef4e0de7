# Assumption review

The simulation replaces the disk, the network, the worker processes, the hooks and the catalog
store. This review, by a model that had written none of the code, compared those replacements with
the real things. It covered every package except `postgres`, `pgbouncer`, `cli`, `launcher`,
`planner`, `verification`, the admin HTTP API and the dashboard. Versions: Linux 7.3, uvloop 0.24.0,
caio 1.0.2, etcd 3.4.23. Times are from a shared 32-core VM at a load near 45, on tmpfs.

## Mismatches

Each was reproduced before its fix. Test paths are under `tests/`.

| Assumption | What happened | Fix | Test |
|---|---|---|---|
| The later `fsync` reports a writeback error | `sync_file_range` consumes the error when it waits (`fs/sync.c`). On an ext4 loop device whose backing store was full, the sync succeeded and the file differed after a remount. **Data loss.** | Exit, as after a failed sync | `unit/dbserver/test_os_disk.py` |
| Whoever erases a drained server restarts its members | After `rm -rf`, or a hook that swapped the directory, the member kept its descriptors and acknowledged writes to the old WAL. **Data loss** at its next restart. | The member checks the directory when it is unsealed or converted, and executes itself again | `faults/test_conversions.py` |
| A hook ends with its member | After SIGKILL the hook ran on without a timeout, while a second run finished and the server returned to service | A watchdog kills the hook's process group | the same |
| An exception while applying an entry ends the process | A standby applies in an RPC handler, which only logs it, and the entry counted as applied. The exception was injected; no input is known to cause one. | The log's task fails too | `unit/replication/test_local_log.py` |
| An empty disk confirms an empty ledger | With an old catalog and an unmounted volume, the real disk's incarnation was marked erasable | Only a confirmed ledger does that | `unit/replication/test_promotions.py` |
| Later rounds of a move send only the ends of files | The target compacted its import, so each round fetched the whole table. With 100 rows of 1 MiB overwritten in a loop, the move was still copying after 142 s and the source's file had grown to 544 MB. | Imports are not compacted after the first round of a dump. That move took 36 s. | `unit/dbserver/test_moves.py` |
| Throttling always reduces the lag | It has a floor of 2 writes a second, and rounds were unbounded | Abort after 50 rounds | the same |
| One catalog revision has one set of limits | A heartbeat's reply has the old limits at the revision of pending ones, and overwrote them | It is ignored during their commit | `unit/dbserver/test_limits.py` |
| A serving etcd cluster has two voters | With the other two removed, the last voter went on serving. The race that can remove them was reasoned, not reproduced. | That voter stops | `faults/test_catalog_stores.py` |
| Transactions that fit alone fit together | A merged commit above 1 MiB failed all its transactions | The batch is halved | `unit/catalog/test_transactions.py` |
| 60 tenants fit in one transaction | With the largest selectors and concurrent requests, admitted creations never finished | 40 per batch | `unit/orchestrator/test_lifecycle.py` |
| The record of log positions is bounded by the fleet | It kept removed servers forever | They are dropped | the same |
| uvloop closes a pipe once | `strace` showed 400 EBADF for 400 pipes. The second close could hit another thread's new descriptor, but did not in 400 tries. | Workers use a socket pair | none |
| A dead server holds only its own slots | One aborted move to it stopped continuous rebalancing in the whole region | Operations do not wait for such a move | `simulation/operations/test_rebalancer.py` |
| An empty plan means that a refill is complete | Just after an orchestrator restart the sources had sent no heartbeat, and a campaign succeeded with its last server empty | A refill waits for heartbeats | `simulation/operations/test_campaigns.py` |

The first fix for erased directories checked only at a new incarnation, and missed `drain`, erase,
`uncordon`. Checking the result of `sync_file_range` needed a second change: a cancelled job must not
close its descriptors while that call runs, because EBADF is now fatal.

## Assumptions that held

| Assumption | How it was checked |
|---|---|
| A sync that caio cannot submit ends the process | Test with a pipe. An error at completion was not injected. |
| A full disk loses nothing: under SQLite, under all three etcd members and a restart, under a target, under one member of three | One run each on a 400 MB tmpfs, during a drain, with checked traffic. The SQLite process exits and must be started again. |
| A manifest fits in one 64 MiB frame | 300,000 tables took 9.2 MB, and moved with a write pause of 9 ms |
| Large rows cause no failover | In the 1 MiB run: none, and a primary had 259 MiB resident |
| An RPC that fails as not sent was never sent; routers repeat no write of unknown outcome | Reading only |
| SQLite readers see only synced commits; statements and etcd transactions stay within those systems' limits | Reading only |

## Second review: against upstream

The first review compared behaviour. The second, by another model that had written none of the code,
read etcd's source and changelogs (3.4.23 to 3.7.5), parts of SQLite's source, and Linux's
`fs/sync.c`. The most productive step was to read every fix *after* the installed etcd: Debian 12
ships 3.4.23, and that branch has reached 3.4.45.

| Assumption | What upstream does | Fix | Test |
|---|---|---|---|
| Exiting after a failed sync is enough | The unwritten pages stay cached as clean. The restarted member's `fsync` succeeded, it recovered the frame from the cache and appended after it. After a remount, frame 7 of 12 was unreadable. **Data loss** with one replica. | Drop the WAL's cached pages before recovery | `faults/test_failed_syncs.py` |
| A watch reports a compaction | Before 3.4.31, a watch with 128 unsent batches loses the error and continues at the current revision (etcd PR 17555). It went from revision 136 to 203 without an event. | Every 100 batches, check that the last revision is still readable | `faults/test_catalog_stores.py` |
| A linearizable read is never stale | Before 3.4.42, 3.5.28 and 3.6.9 it can be, after a pause of the leader (etcd issue 20418). A stale commit marker would run a transaction twice. Not reproduced: the test imitates the reply. | Key reads go through the log. A range read must reach the revision of one that did. | the same |
| `--force-new-cluster` leaves one member | Before 3.5.25 it keeps the learners of a snapshot. The supervisors crashed, and the catalog stayed down. | The supervisor removes them | the same |
| etcd has only the flags that it is given | It also reads `ETCD_` variables. With `ETCD_NAME` set, the catalog never started again. | etcd gets only `PATH` | the same |
| etcd fails to start only on corrupt data | It also needs space for two 64 MB log segments. Reasoned, not reproduced. | A directory on a full disk is not quarantined | `unit/catalog/test_etcd_rules.py` |
| Every etcd 3.x takes the same flags | 3.7 has removed two of them | It is refused | the same |
| A statement takes 2,000 parameters | SQLite before 3.32 takes 999 | It is refused | `unit/catalog/test_sqlite_store.py` |

The first attempt to reproduce the watch bug passed: with values of 20 kB, gRPC probably frees many
slots at once. It took values of 300 kB and a fixed flow-control window.

For stale reads, refusing the affected releases would have excluded Debian's. Rejecting a revision
below the highest one seen costs nothing, but protects only one process's own writes. A read through
the log took 2.8 ms (2.6-3.1) instead of 2.2 ms (2.0-2.6): medians of 400 reads in three alternating
runs, on a shared disk at a load near 27. Ranges stay outside the log, because one page of a large
prefix would hold up every commit.

These held, by reading:

| System | Assumption |
|---|---|
| etcd | A transaction of 1 MiB and 1,000 keys is within the request limit of 1.5 MiB |
| etcd | "No leader", "too many requests" and a learner's refusal come before the proposal |
| etcd | Periodic progress notifications are ordered with events. Only requested ones were not (before 3.4.25), and none is requested. |
| etcd | Its leases are not used, so their bugs do not apply |
| SQLite | With `synchronous = FULL` each commit syncs the WAL, and a new WAL's directory is synced |
| SQLite | The WAL reset bug (before 3.51.3) needs two connections that write or checkpoint; one does. Backups go through the API, not the file. |
| Linux | Short writes are continued. No code distinguishes ENOSPC from EDQUOT. The WAL is filled with zeros, not with `fallocate`. Each process raises its descriptor limit. |

Using the product found five more faults:

- conda's Python has no `os.RWF_NOWAIT`, so every move failed there. Only installing on it showed that.
- `wait` exited 0 when another part of its operation was in a region that was down.
- `drain --selector` exited 0 for a misspelled label, which a script takes for "safe to erase".
- `server remove` with another `--region` stopped a live server and moved its directories aside.
- `restart` stopped a second member of a server while one was down.

## Third review: newer etcd releases, and the promises

A third model, which had also written none of the code, ran Debian's newer etcd packages and compared
each documented promise with its checker.

On both 3.5.16 and 3.5.30, the 65 tests of the catalog stores and the stored formats passed, random
faults included. So did the cluster fault tests that use etcd, and one run of the fault harness.
Neither Debian nor conda-forge had 3.6, so it is now refused. [etcd-membership.md](etcd-membership.md)
has the two changes that followed: no quota, and no repeated promotion.

| Assumption | What happened | Fix | Test |
|---|---|---|---|
| Heartbeats are frequent enough to expose the old disk of a server without standbys | A fault test failed once, because a whole move fell between two heartbeats. The old disk was accepted, and the moved tenant had **two active copies**. | Each usage report carries the log position, and the transaction that ends a move stores it | `unit/orchestrator/test_quarantine.py` |
| A snapshot that keeps the local changes saves the last intact disk | In 1 of 200 schedules with moves, the other two members committed more writes first. The gap made the returning member drop its changes. **Data loss.** | See [failover.md](failover.md) | `unit/dbserver/test_repair.py` |
| Undetected corruption on one member and a lost disk on another are safe together | A corrupt last WAL frame looks torn, and 15 of 16 such schedules lost a write | The promise covers only table files | none |
| Only the failure of a PostgreSQL *primary* blocks writes for over 5 s | The checker exempted every instance. A standby that paused just before a freeze blocked the tenant for `wal_sender_timeout`: 5.02 s on managed instances, and 60.02 s with PostgreSQL's default. | The agent disconnects it after 2.5 s | `postgres/failover/test_promotions.py` |

`server force-start` and `server delete-copy` could lose data from a script without `--yes`.

## Reused process IDs

`down` assumed that psutil never signals a reused PID. It skips that check once it has seen the process
exit, so the final SIGKILL could reach an unrelated process. On a machine whose PIDs wrapped within
minutes, several such processes were killed. The launcher now signals only processes that are running.

## Known limits

- `syncfs` reports no writeback errors before Linux 5.8.
- A member with a full disk leaves `in_sync` only at its next checkpoint. Until then, moves to its
  server make no progress, and roll back at their deadline.
- With one replica, a rollback within one heartbeat can still lose row writes, or the handoff of a
  move that has not ended, without being detected.
- The fault harness sends no request through PgBouncer, and none to an old PostgreSQL copy. Only
  `tests/postgres` does.
- A source does not compact a tenant during its move, and `byte_budget` counts only live rows.
- Epoch floors and redirects stay until a server is rebuilt, one for each tenant that has left it.
- With enough free space, the etcd supervisor takes any failure of etcd to open its directory for
  corruption. It keeps the directory, and the member rejoins empty.
- On a copy-on-write file system, overwriting the WAL needs free space, so a full disk stops a member.

## Structure

Each rule of the move protocol is in `handoff/records.py` and each rule of replication in
`replication/rules.py`. Three things were written more than once, and are now shared: the wakeup of a
background loop (eight times), `split_batches` (twice) and a dispatcher that forwards (twice). They
and the task and retry helpers are in `concurrency/` and `protocol/network.py`. The other retry loops
stay apart, because each has its own rule for deadlines and unknown outcomes. vulture found no dead
code.
