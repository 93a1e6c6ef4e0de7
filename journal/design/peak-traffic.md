# The slowest requests at peak traffic

## Problem

The figures for failover and the write pause came from idle servers. `benchmarks.latency` repeats them during a rebuild,
with one server at 70% of its capacity. Unless stated otherwise, figures are from single runs on 4-vCPU VMs with one
member each, TLS and a round trip of about 3 ms. One version's capacity varied from 11,800 to 18,200 requests/s
between runs on the same machines, so only large differences count.

## What the first run showed

The primary is one event loop, which is 95% busy at 70% of its capacity, because smaller batches cost more for each request.
A rebuild slows that loop, probably through shared cores and caches. Its iterations grew from about 2 ms to 15-30 ms. A
commit takes about eight, so the prepare took 103 ms on the busy server and 8 ms on the other. A traced standby never
stalled for more than 30 ms, and its slowest sync took 38 ms. The disk was not the limit.

The benchmark had two faults of its own. It measured capacity with eight cached rows per tenant, which overstated it. And with
one generator process for each 1,000 requests/s, the client ran out of CPU time at 12,000.

## The primary's loop

| Change | Capacity, requests/s | Median latency: idle, rebuild, ms | Write at the cutover, ms |
|---|---|---|---|
| None | 11,000 | 15, 82 | 168 |
| **Reads without a task: one confirmation answers those of an iteration** | 14,200 | 16, 41 | 92 |
| That, and at most 16 requests start in an iteration | 11,800 | 17, 41 | 58 |
| That, with at most 6 | 12,100 | 16, 189; a fifth refused | 190 |

On one machine (`experiments.primary_cost`), the first change cut the CPU time per request from 72 and 63 µs to 65 and 59.
The profile that remains is flat.

The limit of 16 looked like a gain, but at a lower load. So it was restricted to cutovers, and switched on and off
every 3 s within one run. The median write at the cutover took 133 and 108 ms with it, and 73 and 112 ms without
(15 to 28 moves each). It is in `experiments/request_scheduler`.

The first version of the batched reads leaked. A failed future kept its traceback, whose frame held the batch, through a
struct that the garbage collector does not track. Collections then took up to 400 ms.

## Pacing

With the faster pacing controller, a rebuild ran at full speed and raised the median from 14 to 51 ms, and the p99 from 52
to 418 ms. The controller measures its base in pauses of 200 ms. A backlog of 100 ms needs 330 ms to drain at 70% load,
so the base rose with the delay. `SaturationGuard` compares the median with the lowest one of the last minute instead.
The next run, at 10,500 requests/s, had a median of 15 and 26 ms, a p99 of 66 and 110 ms, and 1.7 moves/s instead of 2.4.

## Failures

| Change | Reason | Effect |
|---|---|---|
| A slow sync counts as jitter only if it gets the standby removed; silence still does after 75 ms | One sync of 80 ms restored the long timeouts for 10 s | A standby paused right after such a sync costs under 0.25 s, in virtual time |
| A removed standby must first have the entries so far | One with a slow disk passed the next tick's check and rejoined: 2.2 s without writes. The test had timed only the first write. | Under 0.25 s, in virtual time |
| Checks 25 ms apart, not 40 | A removal came after up to 200 ms, plus the catalog's commit | At most 175 ms |
| A stable primary's probe waits 0.2 s, not 0.3 | Outages of 0.97 and 1.04 s | 0.1 s less; a first pause of 0.7 s now causes a failover |
| One held request of a router repeats the probes; the others wait 250 ms | Each retried every 50 ms, which took the router's CPU time | A killed primary on one machine: 301 and 245 ms before, 247, 174 and 165 after |
| A scan's chunks grow with the time that the rest of the loop takes | See below | |

In that last run, the kernel closed the killed primary's sockets after 80 ms, the promotion took 40, and the routers' TLS
handshakes and probes ended 0 to 65 ms later.

A new primary has no table indexes, and a scan read 16 KiB in each iteration. On a busy loop, a tenant with a table of
a few MB therefore had no writes for 0.8 to 1.8 s after a failover, and a table of 2 GB was not indexed within a minute. Scans
now get about half of a busy loop. Indexes on the standbys avoid the scan, at the primary's cost in memory and
reads on every member (`experiments/warm_standbys`). On an overloaded machine, the probed tenant's outage was 715 and
263 ms with them, and 537 and 548 without. That is inconclusive, and they are the next thing to measure properly.

## A tenant that overwrites its rows

A move of 240 MB under 80 MB/s of overwrites once took 112 s and 6 GB on each member. No file is compacted during a move,
and the throttle acted only at the end of a round. It now also acts during one: beyond 64 MiB or a quarter of its size, a
tenant may write half of what has been copied. `benchmarks.hot_tenant` on a busy machine, before and after, one run each:

| | Move, s | Largest directory, MB | A wiped standby rejoins, s |
|---|---|---|---|
| tmpfs | 23, 14 | 1,488, 904 | 13, 9 |
| ext4 | 24, 16 | 1,264, 1,154 | 21, 9 |
| ext4 and two cores | 67, 53 | 1,844, 1,320 | 28, 16 |

The 6 GB did not recur here, probably because the first round was faster; a unit test holds that round open. The second figures of the last two rows
include the day's faster pacing. The largest directory exceeds what was written, probably because a table whose prefix
differs between the source's members is fetched again, behind the old bytes.

## Results

Three alternating runs of `benchmarks.latency` on the same machines, with new seeds. Each version got 70% of its own capacity.
The last run of 0.1.0 was stopped before its drain, and so before the check of its overload's rows. Times are in ms.

| | 0.1.0 | Now |
|---|---|---|
| Capacity, requests/s | 12,161, 9,025, 11,589 | 11,900, 14,388, 12,302 |
| Moves in 36 s | 61, 50, 46 | **29, 32, 28** |
| p99 of the pinned tenants: idle | 37, 88, 57 | 104, 47, 74 |
| The same during the rebuild | 215, 167, 110 | 146, 108, 121 |
| Write pause, median | 94, 171, 136 | **83, 83, 87** |
| Write pause, longest of 11 to 26 | 521, 349, 311 | 191, 168, 202 |
| The same window of a tenant that does not move: median | 89, 98, 98 | 111, 78, 117 |
| Its longest | 509, 295, 189 | 405, 175, 277 |
| The write at the cutover itself, median | 82, 168, 131 | 48, 62, 54 |
| Slowest write of any whole move | 572, 349, 311 | 517, 168, 293 |
| Standby killed | 327, 358, 304 | 183, 145, 147 |
| Standby paused | 1,542, 1,497, 1,485 | 235, 229, 240 |
| Standby with a slow disk | 1,339, 2,102, 1,076 | 196, 230, 177 |
| Primary killed | 966, 876, 874 | **324, 531, 367** |
| Primary paused | 1,762, 1,802, 1,953 | 811, **1,002, 1,401** |
| Primary isolated | 1,916, 1,801, 2,156 | 959, 930, 987 |
| Standby restarts as the control plane pauses | The whole outage | 3,455, 3,244, 3,174 |
| Primary killed 2 s into that outage | The whole outage | 315, 283, 230 |
| Served at 1.5x, % of the mean closed-loop rate | 117, 122, 109 | 126, 120, 116 |
| At 5x | 90, 100, 74, with 504s | 93, 112, 107 |
| p99 of the 503s at 5x | | **1,403**, 268, 179 |
| Drain of 32 tenants at 3x | 12 and 6 moved in 60 s | 35, 26, 26 s |
| Largest process, MiB | 1,226, 2,756, 580 | 211, 226, 216 |
| Large table's read, median | Above 15 s | 19, 18, 24; a small table's: 20, 18, 24 |

The failure rows are the longest time in which the server acknowledged no write. One tenant with a larger table waited longer
after a failover: 0.4 to 0.8 s for a killed primary, and up to 2.1 s for a paused one. `SaturationGuard` nearly halves the rate of
moves at this load, which is a real cost: 0.1.0 is faster here, at a similar p99 in one of the three pairs.

After the last change to replication, 100,100 new simulated schedules passed: 16,000 `autonomous`, 12,000 `rollbacks` and the rest `faults`.
