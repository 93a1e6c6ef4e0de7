# The speed of the PostgreSQL row copy

Unless stated, all servers shared one noisy 8-core VM and its disk, with PostgreSQL 15.

## One large tenant

`python -m benchmarks.postgres.large_tenant stream pgcopydb`: four tables with three indexes each,
and 1,000 Zipf-distributed updates a second. pgcopydb verifies nothing and copies no update.

| 4.4 GB, one run on each of three VMs | Seconds | CPU seconds | Longest write |
|---|---|---|---|
| 0.1.0 | 169, 246, 271 | 849, 1,251, 1,352 | 1.4, 5.0, 25 s |
| pgcopydb, 8 jobs | 59, 67, 79 | 247, 318, 328 | |
| Now | 52, 75, 62 | 295, 404, 345 | 146, 341, 396 ms |

The roofline is the CPU time over 8 cores: 37-50 s. The rest is mostly the second round's comparison
of the updated table, which is one Python loop on each agent.

| 2 GB, one run each | Seconds | Phases |
|---|---|---|
| pgcopydb | 22.7 | |
| Binary `COPY`, indexes after the load | 28.0 | load 8.5, hash 6.5, indexes 7, second round 4.5 |
| Also overlapped | 18.9 | first round 13.6, second round 4.3 |

"Overlapped" is three changes, measured together: the largest table is hashed and indexed while the
others load, a batch travels while the previous one loads, and libpq is read again before waiting
for its socket. We expected the last to halve the agent's 1 µs per row. The second round's
comparison, which only it affects, stayed at 3.0 s.

## Other tenants

A tenant on the target ran 1,000 transactions a second, half of them updates, with a synchronous
standby, while 0.3 GB arrived (`--stationary-rate 1000 --replica-count 2`).

| Variant | Seconds | p99 idle, moving (ms) | Ratio |
|---|---|---|---|
| Unpaced, indexes after the load | 3.3 | 1.9, 35 | 18 |
| 0.1.0, three runs | 7.1-8.5 | 3.8, 35; 5.9, 35; 2.4, 35 | 6-14 |
| Paced by probe commits, two runs | 12-14 | 2.4, 20; 1.6, 13 | 8 |
| Also `wal_init_zero = off`, five runs | 6.9-11 | 1.9, 4.1; 8.8, 20; 7.3, 13; 2.8, 7.8; 3.2, 12 | 1.8-3.9 |
| That, with a fixed half of one session | 29 | 2.0, 4.0 | 2.0 |
| That, with 32 KiB chunks, two runs | 10-12 | 2.8, 8.8; 2.6, 7.2 | 2.7-3.1 |
| That, with a 26% lower latency limit, two runs | 10 | 2.9, 7.9; 2.8, 9.9 | 2.7-3.5 |

Three more runs are omitted, because their idle p99 was 19-93 ms.

We had planned to pace by cores and standby lag. A probe commit waits for both, and for the disk, so
it replaced them. Pacing alone disappointed: two or three times a second all commits stalled for
20 ms, on tmpfs too. That was the zeroing of each new WAL segment. Without it, a commit into a new
segment must allocate blocks, which may be why two idle windows were slower.

The last three variants were not kept, since none reached a ratio of 2 at a tolerable speed. The guard
is not reliably held on one shared disk. A target with traffic fills its B-trees row by row, because
an index build cannot be paced.

## The write pause and a small tenant's CPU time

The tenant has 600 tables and 600 sequences. Times are from traces of single cutovers.

| Change | Before | After |
|---|---|---|
| The fence as one block on the server | 7 round trips or more | 1 |
| Sequences with cached plans | 6 round trips, 28 ms | 1, 8-12 ms |
| Snapshot, barrier and table versions together | 4 round trips | 1 |
| The schema stamp only after a write to the catalogs | 35 ms | 15-18 ms |

Those gains only paid for the new checks of roles, standbys and names. Without network delay, in
three alternating runs of 10 moves, the median longest write was 62-71 ms against 69-73 ms for 0.1.0,
and the CPU time 64-67 s against 67-68 s. The runs took 24 s against 18 s, with fewer and paced
sessions. A noisier VM gave 75-108 ms against 82-102 ms, and before the change of the session count
95-157 ms against 72-134 ms. About 25 sequential SQL round trips remain, half of them in the three ledger commits.

| 16 idle tenants, one run each on a busy 32-core machine | CPU seconds | Kept |
|---|---|---|
| A session for each 10 MiB | 108 | |
| A session for each 50 MiB | 99 | Yes |
| Indexes after the load from 512 KiB instead of 16 MiB | 102 | No: it fsyncs each index on version 15, and this ran on tmpfs. |

Not tried: copying from a standby, which cannot hold the temporary objects that confine a tenant's
code; reading sequences in a session of their own, which could save about 10 ms.

## One table with most of the rows

`large_tenant --largest-share 0.85` puts 26 million of 31 million rows into one table. These are the costs of one row in
PostgreSQL 15, in microseconds of CPU time, from single statements on 500,000 rows of a busy machine:

| `COPY TO` | Agent, each side | `COPY FROM` | Three indexes | Hash on a server | Read in ranges |
|---|---|---|---|---|---|
| 0.9-1.2 | About 1 | 1.75 | 2.4 | 1.4 | 1.7 |

A move reads, loads and indexes each row once, and hashes it twice on each server if its table changes. That is about 12 µs, or 23 s
for 10 GB on 16 cores. But the read, both agents' hashing, each index build and the second round's comparison each ran in one process.

| Step | Design | Lesson |
|---|---|---|
| Hashing | The servers hash `record_send` of each row, in a `UNION ALL` of page ranges that `Parallel Append` distributes. | The confined query's `set_config` made it unsafe for workers, so binary tables omit it. Version 15 has no parallel scan of a `ctid` range. |
| Reading | Workers concatenate the records of a range, and NumPy removes the type OIDs to get the format of `COPY`. | `OFFSET 0` excludes workers, because its cast is not yet a constant when the planner decides; `OFFSET '0'::int8` does not. A lateral function call cost 2.4 µs a row. |
| Index builds | Parallel workers, on a target without traffic | The default of 8 workers is shared. A statement that starts without one never gets one, so the builds divide them, and the hash runs as many statements. |

Worker processes in the agent were not built: an import accepts no new connection, and each would need its own confinement.

| 16 quiet cores, tmpfs, one run each | GB | Seconds | CPU seconds | Longest write |
|---|---|---|---|---|
| pgcopydb 0.10, 8 jobs, with `--split-tables-larger-than` | 10 | 78.8 | 427 | |
| All three changes | 10 | 134.1 | 720 | 100 ms |
| The same | 5 | 41.0 | 303 | 95 ms |
| Also workers shared between the builds, and ranges converted outside the chain of queries | 5 | 41.2 | 325 | 74 ms |

We had guessed that the lack of workers explained the first run, but sharing them gained nothing at 5 GB.
`--trace` shows the phases at that size: the load takes 22 s, the indexes and the first hash 11 s, and the second round 8 s.
During the load, the source's leader is busy 75% of the time, in which it alternates between waiting for its workers and sending their
result. The target uses three of its eight sessions, a third of that in waits for the table's extension lock. A second reading
session on the source is the next step.

| 3 GB, 10 cores each, one run | Seconds | CPU seconds |
|---|---|---|
| One session reads the table in parts, row by row | 37.5 | 217 |
| **Workers, 64 ranges of 64 pages in each query** | 34.5 | 236 |
| Workers, 28 ranges of 192 pages | 33.5 | 231 |

We had expected the workers to halve the load. They gain 8% of the move for 9% more CPU time, which is near the noise, because the
leader and the agents' relay remain serial. They are kept for the time that they save, and because they are the part of that next step
which takes the rows off the agent.
