# PostgreSQL moves and the other tenants

## Problem

In the reference benchmark at scale 0.15, moves raised the p99 of stationary tenants from 4 ms to
989 ms. The suspects were forced checkpoints, locks, connection limits and CPU.
[The release's figures](../measurements/release-0.1.0-measurements.md#the-reference-benchmark) have the result.

## Diagnosis

A timeline of latency, per-process CPU time, run-queue delay and listen queues showed four causes.
Stationary tenants of seven servers had the same p99 of 4.4-5.1 s, which pointed at the app servers
and away from checkpoints and locks.

1. A request cost an app server 0.85 ms of CPU time. The pause probes of 16 moves raise its rate from
   500 to 1,300 requests/s, which is more than its one core.
2. Any request that had waited 20 ms opened a connection. That took a SCRAM hash on the event loop, and
   evicted another tenant's connection, so overload caused more overload.
3. uvloop accepts one connection per loop iteration. Each delayed request makes its client open another,
   and the listen queue reached 588. A stationary tenant's new connection waited behind those.
4. All moves started together, each with up to 8 sessions on its target, and so also reached their
   cutovers together. At full size, requests failed only while 22 moves from several sources ran.

## Changes

Each row is one run of seed 51 at scale 0.15, with the changes of the rows above it. Other work kept
the load average of the 32 cores between 60 and 110, so only large differences mean anything.

| Change | Priority | Stationary p99, without and with moves | Lowest goodput |
|---|---|---|---|
| None | normal | 15, 4,968 ms | 44% |
| libpq without cursors, a write in one round trip, and connecting in a thread (measured together: 0.85 to 0.57-0.66 ms per request) | normal | 41, 2,071 ms | 29% |
| A backlog may take only half of a server's connections, and requests do not wait for a new one | normal | 7, 1,692 ms | 71% |
| None | nice -10 | 7, 52 ms | 100% |
| At most 20 additional connections a second, and accepting in batches | nice -10 | 7, 23 ms | 100% |
| One restore session for 48 tables (agents' CPU time 43 to 39 s) | nice -10 | 8, 27 ms | 99% |
| Four first rounds at once on a source with traffic | nice -10 | 9, 32 ms | 100% |

The last row gained nothing measurable on this machine. It stays because it bounds the busy backends
on a source, which has far fewer cores than all the servers of the benchmark together.

At full size and normal priority, four import sessions for a target with traffic, instead of 24, took
seed 874 from 5,842 failed requests and a p99 of 1,002 ms to none and 64 ms, in 142 s instead of 149.
That is one run each, and the two made 121 and 160 moves.

| Tried, not kept | Stationary p99 | Rebuild | Why not |
|---|---|---|---|
| Starting a source's moves 250 ms apart | 2.6 times | 23.6 s against 22.8 | It does nothing for long copies. |
| `max_inbound_moves` and `max_outbound_moves` of 4 | 1.5 times | 27.3 s | The defaults are part of the interface. It remains a setting. |

## What remains

With the moves held back and only their probes running, p99 stayed at 5-9 ms, so the app servers are
no longer the limit. During moves, tenants on servers without any move had a p99 of 37 ms, against
45-51 ms on sources and targets and 10 ms before. Most of the rest is therefore the one machine's CPUs.
The limits are fixed, not adapted to latency: an agent does not see its tenants' queries.

## Wrong guesses

- A limit on the rate of new connections alone left 7,800 lookups in one run. Under overload, tenants
  kept replacing each other's connections at that rate. Growth now needs a total wait that is worth a
  connection, and replaces only one that was idle for 5 s.
- The first one-round-trip write gave one `outcome_unknown` in 132,000 requests. The likely cause: libpq
  reads the fence's `FATAL` with the previous reply and reports it as a notice, before the socket
  closes. Such a notice now closes the connection.
- Garbage collection: one collection of 43-51 ms per app server and run, and none other above 11 ms.
- No single statement dominates a move's CPU time. Creating tables and indexes takes 0.2 s, hashing
  0.15 s, and the inventory 0.09 s.
- `nice` changed nothing at first. Each process has its own session, so its autogroup sets its weight.
- One run of seed 882 had 67 unknown outcomes and six rollbacks, and its logs were not kept. Minutes
  earlier, unrelated processes on the machine had received SIGKILL, probably from a `down` that signalled
  reused process IDs. That would explain it, but is not proven. After that fix, eleven runs on seven seeds
  had no rollback and no unknown outcome.
