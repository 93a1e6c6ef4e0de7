# The write pause and the CPU time of a PostgreSQL move

The targets are a pause of 60 ms at a 1 ms round trip, in 12 round trips; 2.5 CPU-seconds per move;
and three times the speed of `pg_dump | pg_restore`. Unless stated, figures are single runs with
the tenant of 600 tables, PostgreSQL 15, and all processes on one 8-core VM.

## Method

The kernels had no netem, so `benchmarks.postgres.write_pause` sends the packets of the servers' ports
through a TUN device, in a network namespace. Unlike a proxy, that also delays the TCP handshake and
needs no other configuration. The number of round trips is the slope between two round trip times.
`experiments/postgres_trace` logs each statement of the agents.

## The pause

| Change | Round trips | Milliseconds at 1 ms, from traces |
|---|---|---|
| The advisory lock is requested beside the fence, which waits for it on the server. It is released during the round. | 3 to 1 | 15 to 10 |
| Sequences and row versions share a message | 2 to 1 | 2 fewer |
| The target gets a round's `setval`, deletions, loads and hashes as one message | 4 to 2; each further table 1 instead of 3 or 4 | 12 to 6-8 |
| The target's four checks run at once | 4 to 1 | 12 to 5-11 |
| Each of the three commits includes its query for the standbys | 6 to 3 | 6 fewer |
| The handoff and the activation end their sessions themselves, and do not first ask whether the name is free | 4 to 0 | 4 fewer; the backends still need 3 ms to exit |
| PgBouncer's location query runs beside the activation | 1 to 0 | 3 fewer |
| The catalog check starts at the fence, and shared objects have their own session | None | Otherwise it would now end last |
| `dump` hashes a table that has not changed in one scan, not by buckets | None; 1 more when a table first changes | 22 to 15 in isolation |

| Together; median of 4 or 5 moves | Longest write | Source's freeze | Round trips: write; freeze |
|---|---|---|---|
| `stream` | 147 to 108 ms | 120 to 90 ms | 34 to 20; 24 to 11 |
| `dump` | 213 to 172 ms | 185 to 150 ms | 37 to 18; 28 to 10 |

The slopes come from two moves at 6 ms, and are exact only to about 2. The client's other round trips are
its open transaction, PgBouncer's new connection with SCRAM, and the queued writes. That login
cannot come earlier, because the database refuses connections and has another name until it is active.

We had assumed that round trips were most of the pause. At 1 ms they were a quarter. The rest is CPU time
in many small steps: 9 ms for the fence, 8 for 600 sequences, 4 to 10 to plan the query for roles, 4 for each
commit's exiting backends, and about 15 for the first write of a new backend. `dump` adds a scan of all rows.

| Tried in isolation; the best of 12 on a busy 32-core machine | Result |
|---|---|
| `pg_sequence_last_value` instead of reading each sequence | 1.8 ms instead of 8.1, but it hides the value of a sequence that was set and never called |
| `age(xmin)` instead of its text in a row's hash | 12.2 ms instead of 15.0; a frozen row of an old server would always look changed. A bare `count(*)` takes 5.7. |
| Only counting the catalogs' rows | 4.6 ms instead of 6.2, and it misses updates |

Not built: checking the target's roles beside the last round, or the catalogs beside the target's
`ImportPrepared`. Each hides 5 to 10 ms, but widens the time in which a change goes unnoticed, or prepares
an unchecked copy.

## CPU time

`benchmarks.postgres.roofline` runs the bare statements, one at a time:

| | `CREATE DATABASE` | `COPY`, both servers | `DROP DATABASE` | Sum | `CHECKPOINT` |
|---|---|---|---|---|---|
| CPU seconds | 0.46 | 1.12 | 0.23 | 1.8 | 0.48 |
| Seconds | 0.46 | 1.29 | 0.75 | 2.5 | 1.04 |

So on these VMs the target leaves 0.2 s for everything else, if the import is also synced. `perf` of a drain
at concurrency 8, by share of the busy time: the import's backends 28%, the export's backends and `pg_dump` 19%,
maintenance sessions 8%, `DROP DATABASE` 8%, `CREATE DATABASE` 7%, the source's agent 7%, the target's 6%, and
the checkpointer, WAL writer and kernel workers 8%. No named function has more than 4% of a backend.

| Statement, in one sequential move | Milliseconds |
|---|---|
| `COPY` into the target; reading it back; out of the source | 1,350; 185; 135 |
| `CREATE DATABASE` | 650 |
| `pg_dump` | 560 |
| The two inventories | 265 |
| 13 new sessions | 260 |
| Statistics; replacing the roles; type OIDs | 180; 175; 60 |

| Change | Alone, on the busy machine and tmpfs | Kept |
|---|---|---|
| Build indexes after the rows from 512 KiB (5 tables) | The load: 858 to 608 CPU-ms | Yes |
| From 64 KiB (47 tables); for all 120 | 550; 614, and each index is synced | No |
| Load the statistics in one statement instead of ten | 193 to 155 CPU-ms | No: it could not be paced |

Not built: skipping `pg_dump` for a database whose catalog rows equal a known one's. That is exact, but OIDs are equal only
in clones that were never migrated, such as the benchmark's.

## An idle drain was paced

A drain of 24 idle tenants left 42% of the CPU time unused, and one of 5 took 8 s for each move. We suspected
`DROP DATABASE`. A trace showed two other causes:

- Both agents saw traffic, so the source dumped one schema at a time and the target paced its imports.
  First that was the benchmark's own setup, which the 30 s average remembers for two minutes (74 s; with a restart
  after the setup, 52 s). Then it was autovacuum, which uses a transaction for each table. Transactions now count only in an
  interval in which `pg_stat_database.session_time` grew, which only a client's backend causes.
- A new slot waits for a running `DROP DATABASE`, about 1 s for each move. A small tenant without traffic now
  scans instead while its source is dropping databases.

The last two changes were measured only together: 51 s to 47 s, on different VMs, and the drain became CPU-bound.
Scanning has a cost, and no gain of its own was shown: in the drains below, the median freeze is twice that of 0.1.0.

## Against the peers and 0.1.0

The three alternated. Each row had one 8-core VM, or the busy 32-core machine where marked. Zabbix 6.0's schema and
rows were not used for tuning. The generated schema was, with other random rows.

| Measure | Now | 0.1.0 | Peer |
|---|---|---|---|
| Longest write at 1 ms, `stream`: median; p99 of 6 moves, ms | 91, 81, 102; 125, 110, 112 | 142, 109, 106; 235, 119, 132 | |
| The same, `dump` | 124, 115, 147; 145, 160, 187 | 231, 162, 176; 287, 188, 197 | |
| Zabbix, `stream`, 4 moves, busy machine | 101, 119, 121; 141, 153, 147 | 118, 143, 118; 132, 148, 127 | |
| The same, `dump` | 146, 166, 169; 174, 176, 192 | 223, 212, 195; 244, 227, 215 | |
| Round trips of `stream`, from 10 and 40 ms, one table, busy machine: write; freeze | 22, 18, 19; 15, 10, 12 | 41, 43, 42; 32, 32, 31 | |
| The same, `dump` | 19, 23, 24; 12, 15, 16 | 52, 52, 53; 43, 42, 43 | |
| Drain of 32 idle tenants, s | 54, 66, 65 | 54, 49, 50 | 92, 79, 81 |
| Its CPU seconds per move | 9.1, 10.9, 10.5 | 8.9, 8.5, 8.1 | 14.1, 12.4, 12.7 |
| With differing schemas, s | 67, 57, 63 | Not finished | 73 |
| Drain of 16 Zabbix tenants, s | 18.1, 14.8, 14.5 | 12.6, 13.5, 12.4 | 10.2, 9.5, 10.0 |
| Its CPU seconds per move | 5.2, 4.6, 4.5 | 3.9, 4.3, 4.1 | 2.9, 2.7, 3.0 |
| Ten sequential idle moves, tmpfs, busy machine, s | 32, 32, 34 | 21, 23, 22 | |
| 4.4 GB at 1,000 writes/s, s | 60, 57, 60 | 173, 167, 157 | 64, 66, 73 |
| Reads through PgBouncer against stock, busy machine: no standby; two | 92%, 98%, 107%; 83%, 90%, 95% | 45%, 45%, 46%; 23%, 22%, 24% | |

The pause, CPU and drain targets are missed, and an idle drain is slower than with 0.1.0. That difference was not
divided among its likely causes: the scans above, the checkpoints during imports, which 0.1.0 and the peer leave
for later, the added checks, and fewer sessions for each import. Some freezes take about 6 more round trips, probably
for a new maintenance session.
