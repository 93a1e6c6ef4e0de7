# Rebuilding PostgreSQL servers without delaying other tenants

## Problem

The first rebuild on separate machines raised the other tenants' p99 40 times, and paused writes for 1.4 s, although
the `COPY` statements were paced. Unless stated, each figure is one run on VMs: a 4-core primary, a synchronous standby
on another machine, journaled ext4, and a round trip of 2-3 ms. An idle write takes about 10 ms there.

## Why requests stall

`experiments/postgres_stalls.py` runs each statement alone on version 17, beside 300 requests/s, and samples the
wait events. The database has 600 tables and 4,800 files.

| Statement | Seconds | WAL, MB | Writes' p50, p99 (ms) | What the tenant waited for |
|---|---|---|---|---|
| None | | | 10, 15-24 | |
| `CREATE DATABASE` | 0.6-1.1 | 14 | 15, 186-221 | `SyncRep`: the standby was up to 11 MB behind |
| With `wal_compression` lz4; zstd | 0.6-0.9 | 5.2; 3.5 | 15, 47-67; 16, 33-38 | `SyncRep`, `WalSync` |
| With `STRATEGY FILE_COPY` | 2.3 | 0.2 | 10, 17 | |
| Inserting the rows, with their indexes | 2.2 | 51 | 24, 68-106 | `SyncRep` |
| Restoring the schema, with lz4 | 2.8 | 29 | 23, 51 | `SyncRep`, `WalSync` |
| `CHECKPOINT` after six creations | **44** | 2 | 11, 21 | |
| `DROP DATABASE` after a checkpoint | 0.3 | 0 | 13, 21-25 | |

So commits wait for the import's WAL to reach the standby's disk. In a whole rebuild, 324 and 138 slow requests on two
servers coincided with `SyncRep` in 92% and 100% of the cases. The worst came from several `CREATE DATABASE` at once,
and from the seconds after a full-speed target got its first tenant. Checkpoints cost time instead: they sync one file
at a time, 7 s for each imported database. Each `DROP DATABASE` and each shutdown waited for that, once for a minute.

## Roofline

| Limit | For each tenant |
|---|---|
| An empty target: 4.5 CPU-s on 4 cores | 1.1 s |
| A busy target: 45 MB of WAL at the 10-13 MB/s that kept p99 within twice the idle one | 4 s |
| The checkpoint, which overlaps other work except at the end: 4,800 syncs at 0.55-0.7 ms | 3 s |
| The conversion, mostly `initdb` and two starts of Patroni | 10 s for each server |

A drain of 8 tenants into an empty server takes 16 s against 9, because the schema is restored first and the
cutovers come last. A move into a busy server takes 7 s against 4. Only 8 moves can enter an empty server at once, so
**a server with many tenants is filled almost wholly at the busy rate.**

## Changes

Two servers with 6 tenants each, both rebuilt from version 15: 273 s, a p99 ratio of 7.7 and a longest pause of 1.25 s
before; 169 s, 2.2 and 236 ms after a first series of changes, measured together. Each row below removes or adds
one change, in a shorter run: 6 moves into a busy server, a conversion, and 6 moves back. A and B are two sets of machines.

| Change | Set | Busy target, s | p99 ratio | Longest pause, ms | Last cutover to end, s |
|---|---|---|---|---|---|
| All but the last three rows | A; B | 46; 71 | 1.95; 1.95 | 224; 185 | 38; 16 |
| Without compressed page images | A | 54 | **2.3** | 214 | 19 |
| Without building the indexes of tables over 128 KiB afterwards | A | 64 | 1.8 | 186 | 16 |
| Without holding the first cutovers, and suspending other moves for each | B | 56 | **3.6** | **423** | 19 |
| Without checkpoints during the moves | B | 71 | 2.04 | 205 | 28 |
| Without `backend_flush_after` | B | 71 | 2.3 | 245 | 31 |
| With `COPY` data spread in pieces of 32 KiB (kept) | A | 43 | 1.74 | 205 | 21 |
| That, probing every 25 ms instead of 10 | B | 79 | 1.66 | 165 | 13 |
| That, never below 10 MB/s; with both | B; A | 30; 37 | **2.7; 2.2** | 155; 307 | 15; 48 |

Equal code took 46 and 71 s, so only the bold differences are clear of the noise. These were measured otherwise:

| Change | Gain |
|---|---|
| `backend_flush_after` in an import's sessions | The checkpoint takes 3.5 s for each database instead of 7. |
| A reinstallation stops immediately, and deletes in four threads during `initdb` | A conversion takes 10 s instead of 20-28, with the next row. |
| Templates are left to an erasing hook | Sealing no longer waits for a checkpoint. |
| Pacing by WAL rate instead of by the number of statements | None by itself: 62 s against 52, on noisier machines. It made the spreading possible. |
| Resetting the vacuum counters of small, analyzed tables | The worst p99 ratio over a whole rebuild of 6 servers went from 2.7 to 1.6, leaving out one stalling machine. Other changes came with it. |
| A refill is repeated only for balance or a large gain | Repetitions took 58 of 317 s. In a replay of their inputs, 7 of 12 are now skipped. |

## Against the peers and 0.1.0

Six servers with 2-core standbys, 48 tenants and 600 requests/s, from version 15 to 17. Each seed had its own machines, on
which the methods ran once, in this order. No seed was used for tuning. Cells have seconds, and the worst server's p99 ratio.

| Method | 600 tables, seed 31 | 600 tables, seed 32 | Zabbix 6.0 with its rows, seed 33 |
|---|---|---|---|
| 0.1.0 | 371; 18 | 325; 23 | 152; 141 |
| Now | 269; 6.2 | 256; 2.24 | 198; 2.26 |
| `pg_dump \| pg_restore`, 8 for each target | 312; 2.3 | 315; 10 | 169 before its last checkpoint |
| One for each target at 3 MB/s, **extrapolated** from 13, 12 and 38 of about 70 moves | 1,138; 2.4 | 1,003; 2.95 | 581; 2.9 |

**No run held the latency guard, and both speed targets are missed.** The longest pauses were 345 and 375 ms against a guard
of 250, and 269 ms with `dump`; those of 0.1.0 were 1.0 to 1.9 s. No request failed.

- In seed 31, servers without a move and reads were slow too, from 115 s on. Against the intervals between moves the ratio
  is 2.8. The peer's idle p99 there was 76 ms instead of about 17, and that of 0.1.0 was 21 to 78 ms in all three.
- The peer's Zabbix run hung in the benchmark's client after its clock had ended, so it has no ratio and no check.
- On two servers, the peer's ratio was 3.0 at two transfers, 2.1 and 3.2 at one, and 1.9 at one with 3 MB/s. That throttle
  did not hold on six, so a valid peer is slower still. The extrapolation is linear in the moves, and includes one last checkpoint.
- Only one server is filled at a time, and the six conversions take 60 s for both the peer and tenantshift. 0.1.0 starts no
  Patroni, so its conversions are shorter.
- Tenant counts ended 50-62% from the mean, and the load 7-8%. One tenant has 94% of a server's mean load.

## Thousands of databases

`benchmarks.postgres.many_databases`, on 6 cores of a busy machine and tmpfs, without standbys. Fifty tenants have traffic.

| Databases on the source | PgBouncer shards | Moves/s | CPU-s per move | Of that, PgBouncer and its supervisor | p99 of all requests, ms |
|---|---|---|---|---|---|
| 200, before the pacing above | 1 | 4.1-4.3 | 1.1-1.2 | 0.02-0.03 | 21-42 |
| 200 | 1 | 2.2-2.3 | 1.2 | 0.02 | 10-13 |
| 4,000, first 400 moves, before the pacing and the next row | 1 | 3.0-3.2 | 1.4-1.5 | 0.25 | 66-140 |
| 4,000, first 600 moves, formatting only changed routes | 1 | 2.1-2.4 | 1.4-1.7 | 0.19 | 68-92 |
| 4,000, the whole drain | 8 | 1.8-2.2 | 1.8-2.2 | 0.16-0.40 | 18-29 |
| That run's refill, cancelled after 937 of 1,820 moves | 8 | 1.2-1.4 | 3.1 | | 40-55 |

No request failed. A drain's rate hardly depends on the count, but **the CPU time of a move grows by 17-80%**, and by 160% in
the refill. The machine's load average rose from 30 to 70 during that run. Each cutover reloads a whole
PgBouncer configuration and rereads the server's roles. The target's PostgreSQL went from 0.4 to 1.0 CPU-s per move as it filled;
that includes autovacuum's visits to the arrived databases, and was not diagnosed further.

## Rejected

- **`STRATEGY FILE_COPY`** is better on every measure above, and its files need no later sync. But its WAL record only
  names the template. If that is dropped during a base backup, the backup silently lacks the tenant's database:
  `experiments/file_copy_backup.sh` shows it. A new server is likely to be backed up while it is filled, and an agent
  cannot see every backup.
- Loading into unlogged tables and rewriting them would compress the rows' 18 MB of WAL too. An autovacuum between the
  two steps could log a page that the standby lacks, which stops the standby. Not built.
- Spare databases made while the server is empty: the cores are then busy, and the agent does not know how many will
  come. They would save about 1 s of a paced move's 7. Not built.
- `wal_init_zero = on` raised the writes' p50 during a load from 30 to 51-155 ms.
- Lower priority for backends would not shorten `SyncRep`, and the agent may be on another machine. Not tried.

## Wrong guesses

- `DROP DATABASE`, checkpoints and catalog invalidation were the main suspects. The first two delayed requests
  little, and the third was not measured alone.
- All servers stalled together about once a minute, for up to 0.3 s. That was the garbage collector of the benchmark's client.
- A lower average WAL rate hardly helped. Two `COPY` statements wrote over 1 MB before a probe could see it, so
  each burst delayed a commit however rare it was.
- The idle latency drifts by half within a run when the hosts are busy, which alone can fail the guard. The benchmark
  prints the steal time, and a second ratio against the intervals between moves.
