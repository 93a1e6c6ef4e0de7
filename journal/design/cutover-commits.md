# The commits in a cutover's pause

## Problem

On a 3 ms network a busy tenant waited for five replicated commits in series: its writes in the log,
the prepare, the handoff, the activation and its held write. Each also waited for the log entry in
flight. The target was a median of 30 ms.

## Changes

1. **Prepare behind uncommitted writes.** The freeze point includes the writes that are in the log.
   The handoff record follows them, so it commits only if they do. If a failover loses one, the
   target has a write that the source lacks, and the move rolls back.
2. **Write behind the activation.** An unconditional write that carries the token is appended
   directly behind the activation record. If that record is refused, the write has no effect when it
   is applied, and its client gets a retryable error.
3. **Urgent log entries.** The three cutover records, and writes with a token, start their entry at
   once, up to four deep. Ordinary writes still form one entry at a time.

The slowest probe write at the cutover, as a median in ms. "Simulated" is the deterministic
simulation with a 3 ms round trip, syncs of up to 2 ms and no CPU time, over 30 moves. "Machines" is
one run of about 65 probed moves: 3 servers of 3 members on 9 machines, `--scale 0.2`. Their noise
is as large as one change, so that column also gives the median of all probe writes of the run.

| Variant | Simulated | Machines (all probe writes) |
|---|---|---|
| Before | 30.0 | 72 (18) |
| 1 | 26.3 | 89 (25) |
| 1 and 2 | 24.7 | 61 (23) |
| **1, 2 and 3** | **21.5** | **48 (22)** |
| 1 and 2, and every entry is urgent | 23.3 | 70 (28) |
| 1 to 3, and the handoff does not wait for the prepare | 13.4 | 31 (19) |

Pipelining every entry gained less than 3, and made ordinary writes slower on the machines, probably
because smaller entries cost more CPU.

The guard's measure, the slowest write in the whole window, was then compared with version 0.1.0 in
alternating runs on three new seeds. The new version had the same day's other changes too.

| | Median | Longest | Median of the same window, idle fleet |
|---|---|---|---|
| 0.1.0 | 98, 85, 73 | 226, 369, 148 | 35, 28, 31 |
| New | 74, 61, 56 | 593, 544, 420 | 36, 40, 40 |

The median fell by a quarter, and **the target of 30 ms is missed**. On these machines an ordinary
probe write took 18 to 25 ms, and the idle window alone about 30 ms or more. The longest writes were not
at the cutover, where the maxima were 187, 108 and 94 ms against 226, 136 and 148 ms. Every run of
both versions had a probe write of 369 to 593 ms. Its cause was not found.

## Protocols with fewer commits

`python -m experiments.cutover_protocols` explores every state with three writes and two failovers of
the source. All five protocols keep a single writer and lose no write.

| Protocol | At the commit point, the target has every acknowledged write | It is verified, and needs nothing more from the source |
|---|---|---|
| Serial, as in 0.1.0 | Yes | Yes |
| **Overlapped, change 1** | Yes | Yes |
| Two commits: the last writes travel with the token | No | No |
| Synchronous: for a moment, acknowledgements wait for the target | Yes | No |
| Staged: a revocable handoff commits while the target prepares, and the token needs both | Yes | Yes |

The last three were not built. The last row of the first table has their timing without their recovery
(`experiments/cutover_protocols/sitecustomize.py`). It gains 8 ms in simulation and about 20 ms on the
machines, where the guard's median was 44 ms against 56 ms. The synchronous protocol would give part of
that back, because each write just before the handoff waits for a round trip and a second commit. Both
let a source outage after the commit point block the tenant, so neither can be the default.

The staged protocol has the same timing and keeps both properties. But only the primary that staged the handoff knows
whether it has sent the token, so its successor cannot resume writes without the target; a mutation that lets it
has two writers. A later run alternated that timing with the real one every 6 s, at low load and during a rebuild. The
slowest write at the cutover had medians of 28 and 31 ms (14 and 11 moves) against 35 and 21 ms (9 and 12), and the
same window without any move 31 ms. At 70% of capacity no gain was visible ([peak-traffic.md](peak-traffic.md)).
That does not pay for a new way to block a tenant.

A trace of the lightly loaded server in another such run gave these steps, as medians of 23 to 30 in ms. A sync took 1.7, and a round trip about 3:

| Prepare commit | Handoff commit | Activation commit | An ordinary commit, which waits for the previous one |
|---|---|---|---|
| 7.7 | 8.9 | 8.3 | 12.2 |

## Wrong guess

Change 1 looked local to the source, and passed the simulation and the fault tests. The model found
that it is not. A deposed primary's prepare can carry a write that was lost with it. If it arrives
after the next primary's prepare, it replaces the state that the token names. The target now refuses
a prepare from an earlier generation of the source.
