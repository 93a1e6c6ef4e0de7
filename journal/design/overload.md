# Overload

## Problem

Nothing bounded requests or bytes in flight. With 3,000 connections that wrote 256 KiB values to one
server, throughput fell from 240 to 23-31 writes/s, up to 60% of the responses were 504, processes
grew to 2.5 GB, healthy primaries were replaced, and a drain made no progress.

## Design

Three bounds, each of which refuses the largest user first:

1. **HTTP** (`runtime/http_parser.py`). The token and the tenant's admission are checked when the
   headers end. A refused body is discarded as it arrives, and the connection stays open.
2. **Router** (`concurrency/row_admission.py`). A window of bytes in flight per server, and a queue
   that is ordered and limited by each tenant's recent usage.
3. **Stand-in primary.** The same class, for the sum of all routers. Only row requests pass it.

A tenant may have in flight, or in HTTP buffers, as much as remains free. So frozen tenants leave
room for the others. A request carries its remaining timeout as a duration. That only ends waits
before an append, so no clock can affect safety.

## What was tried

"Model" is `tests/unit/router/test_overload.py`, in virtual time. The other rows are single runs of
`benchmarks.overload` unless they say otherwise.

| First version | What happened | Change, and its result |
|---|---|---|
| Strict priority by usage | Model, 8 routers and 50 tenants: a tenant with two recent requests starved, and a quarter of the refusals took 2.25 s | A request overtakes by at most 1 s, and its own size counts: refusals on arrival |
| Every request waits for the window | Model: one large request filled a shrunken window, and the quiet tenant waited 1.35 s | A quiet tenant's small requests bypass it: under 1 s |
| Usage of 8 KiB per request | 40 small writes/s outweighed each of 100 tenants that wrote 256 KiB values; at 5x, 50% were refused | 1 KiB: 18%. With 512 bytes and an exemption for quiet tenants: none |
| One limit for the server's queue | PostgreSQL serves a tenant on few connections, so its requests expired: p99 of 503s was 2.3 s | A limit of 1 s on each tenant's own backlog: 3-5 ms |
| Replies above 0.25 s are slow | The window stayed small on a disk with slow syncs: 57 writes/s | 0.75 s gave 72, but in the model the primary then did the refusing. Now 0.5 s, and the primary queues for longer than that |
| Doubling both windows | The same throughput at 256 KiB, and the quiet tenant's median rose from 250-370 to 550 ms | Not kept |
| Imports and writes share one memory limit | The target was overloaded by the tenants that had arrived, and a drain stopped at 35 of 101 | A higher limit for imports was not enough (25 of 101 in 90 s, at 5x). With unpaced flushes ([bulk-io.md](bulk-io.md)) too: 33 s |
| Additional PostgreSQL connections go to whoever asks first | The quiet tenant had a median of 2.7 s and 31 of 40 writes/s at 5x | It takes them from heavier tenants: 116 ms and every write |
| PostgreSQL has the stand-in's window | Moves competed with every busy backend: pauses of up to 5.6 s, and 3 of 5 drains exceeded 90 s | Replies above 60 ms are slow: 45-64 s in three runs, and the median write at 5x fell from 470-900 to 340 ms. Its effect on throughput is within the noise |
| Admission in small methods | 60-78 µs of CPU per request became 74-91 | Fewer calls and coroutines, and a cached token check: 38-51 µs against 42-61 without admission, while the machine was faster (six alternating runs each) |

The data API now uses the RPC layer's TLS transport, which has no 256 KiB buffer per connection. A
small request costs 38-41 µs instead of 56-59, and one of 256 KiB 440-1,030 instead of 430-720.
That transport counted a body that followed the handshake toward the handshake's size limit; a test
found it.

## Results

One 8-vCPU VM and one disk for each run, without TLS: the server's three members on 2 CPUs; two app
servers, the drain's target and the control plane on 3; the open-loop load on 3. There are 100 heavy
tenants (30 on PostgreSQL) with a Zipf exponent of 0.5, and a quiet one with 40 writes/s. Capacity is
the same run's rate with 48 connections, which varies by more than a factor of 2 between runs. Phases
last 10 s. Each cell has three runs, and every run passed the check of the final rows.

| | Stand-in, 256 KiB: 0.1.0 | Now | Stand-in, 16 KiB: 0.1.0 | Now | PostgreSQL, 16 KiB: 0.1.0 | Now |
|---|---|---|---|---|---|---|
| Capacity, writes/s | 45, 67, 60 | 80, 75, 67 | 857, 786, 942 | 934, 879, 867 | 1,054, 2,482, 1,352 | 793, 1,608, 1,433 |
| Served at 1.5x, % | 69, 119, 102 | 100, 72, 104 | 109, 68, 93 | 94, 97, 92 | 87, 56, 93 | 111, 98, 105 |
| Served at 5x, % | 9, 34, 20 | 88, 76, 101 | 6, 19, 22 | 89.9, 99, 91 | 32, 32, 34 | 107, 85, 63 |
| 504s at 5x | 953-1,397 | 0 | 17,991-21,898 | 0 | 674-1,197 | 0 |
| p99 of 503s at 5x | 4.6 s | 3 ms | 5 s | 7 ms | 5 s | 11 ms |
| Quiet writes served at 5x | 0-2% | all | none | all | all, p99 0.5-3.8 s | all, p99 0.3 s |
| Largest process, MiB | 1,318-2,085 | 135 | 1,119-1,508 | 120 | 264 | 148 |
| Drain at 3x | 5-20 of 101 in 90 s | 31, 50, 36 s | | | 36, 26, 49 s | 64, 45, 58 s |

The stand-in runs alternated with 0.1.0. On PostgreSQL, the version before the 60 ms threshold did
(132, 80 and 112% at 1.5x; 95, 86 and 82% at 5x), and "Now" ran afterwards. No run of the new code had
a failover, including five onsets of 3x to 5x after 12 idle seconds. 0.1.0 had none in these runs, and
one in each of two earlier runs.

| Peak memory of an app server, one run | 0.1.0 | Now |
|---|---|---|
| 1,500 unfinished bodies of 1 MB, without a token | 1,461 MiB | 44 MiB |
| The same with a token | 1,374 MiB | 168 MiB |
| 2,000 PUTs of 1 MiB that get 412 | 403 MiB | 40 MiB |

A gzip body of 1.5 GiB without a token cost an orchestrator 4.1 s of CPU time, and now 0.03 s.

## Misses

- Six of the 18 throughput figures are below 90%.
- A PostgreSQL drain under overload is slower than in 0.1.0, probably because its app servers
  collapsed and left the server partly idle. With 256 KiB values, one drain had moved only 20 of 31
  tenants after 90 s.
- During a drain onto an equally overloaded target, the quiet tenant's p99 reached 3.4 s, and in one
  stand-in run 27 of its 1,998 writes got 503.
- With 100-byte values at 21,000 requests/s, the server still served 5,300/s against a capacity of
  4,200, but 503s took 0.2 s at p99, and 8% of the quiet tenant's writes were refused. The two app
  servers were probably short of CPU time; that was not measured.

## PostgreSQL during a rebuild

`benchmarks.latency` on separate machines, with a 3-core primary, a synchronous standby and 16 KiB values. One run each:

| | Closed-loop writes/s | Served at 1.5x and 5x | Drain of 32 tenants at 3x | Served during it |
|---|---|---|---|---|
| 0.1.0 | 1,260, 1,258 | 1,260, 1,154, with 504s | 33 s | 1,042/s |
| Replies above 60 ms are slow | 714, 709 | 912, 802 | 23 in 120 s | 1,486/s |
| Above 250 ms, and cutovers do not suspend other moves | 1,302, 1,105 | 1,489, 1,527 | 6 in 90 s | 2,005/s |

A second run of the middle row had 1,221 and 1,065 closed-loop writes/s, so a part of its first figures is noise.

The first guess for the slow drain was the import pacer, which charged the tenants' WAL to the imports. It no longer does, and
a drain on six shared cores took 52 s instead of 59. The second was that cutovers wait for each other; the last row contradicts
it. The logs show rounds and pauses of 1 to 7 s and failed freezes, so the moves' backends probably lack CPU time, which 0.1.0 leaves
them by collapsing. No single threshold serves both throughput and the drain. Not tried: a smaller window only while
the server is the source of a move, which the router would have to learn.
