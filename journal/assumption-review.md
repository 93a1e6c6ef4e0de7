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

## Known limits

- `syncfs` reports no writeback errors before Linux 5.8.
- A member with a full disk leaves `in_sync` only at its next checkpoint. Until then, moves to its
  server make no progress, and roll back at their deadline.
- A source does not compact a tenant during its move, and `byte_budget` counts only live rows.
- Epoch floors and redirects stay until a server is rebuilt, one for each tenant that has left it.
- The etcd supervisor takes any failure of etcd to open its directory for corruption. It keeps the
  directory, and the member rejoins empty. Only etcd 3.4.23 was run.

## Structure

Each rule of the move protocol is in `handoff/records.py` and each rule of replication in
`replication/rules.py`. Three things were written more than once, and are now shared: the wakeup of a
background loop (eight times), `split_batches` (twice) and a dispatcher that forwards (twice). They
and the task and retry helpers are in `concurrency/` and `protocol/network.py`. The other retry loops
stay apart, because each has its own rule for deadlines and unknown outcomes. vulture found no dead
code.
