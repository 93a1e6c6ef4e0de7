# The rebuild benchmark, and what it showed

## Problem

In the earlier reference benchmark, all servers shared one disk with slow unlinks, so the tuning went into
discards. Its idle p99 varied from 14 to 93 ms, which made the latency guard arbitrary.

## Design

One command runs locally, with cores and a file system for each server, or on separate machines, and takes
any commit's executable. The idle p99 is the median of five windows. The roofline is measured on the same
machines in the same run. Balance is judged by the offered load, and the clock includes a needed `rebalance`.

The loop devices first had a page cache of their own. That cached every byte twice, and made each commit's flush wait
for bulk data, so they now use direct I/O. The figures below predate that, and [the second pacing controller](../design/pacing.md).

## The changes together

Commit `e2308e2` against 0.1.0, on three sets of 29 machines with seeds 11, 12 and 13. All 9 servers took 209, 225 and 199 s against 415, 438
and 362, and two took 62, 92 and 65 s against 99, 111 and 68. [campaigns.md](../design/campaigns.md), [streaming-copy.md](../design/streaming-copy.md)
and [pacing.md](../design/pacing.md) have each change alone.

- All 9 servers took 1.8 to 2.0 times less time, against a target of 3. Two servers took 1.0 to 1.6 times less, against 2.5.
- With one drain at a time, the gain was 13%. So nearly all of it comes from the extra drains.
- A filling server was slower than in 0.1.0: 4,000 to 6,200 files/s against 7,400 to 10,700 with two servers rebuilt.
  Its timeline starts at 75% CPU and settles at 30% once it has tenants with traffic.
- In one run, a single slow target held all three first drains for 28 s after the other targets had finished.

**Pacing is the limit.** On seed 11, `pacing_delay_ms = 35` took 110 s instead of 209, or 3.8 times less than 0.1.0, and
filled at 10,800 files/s. The servers' p99 ratios rose from 1.07-1.47 to 1.74-2.21, and the write pause guard was missed too. A
limit between the two may hold the guards; one run does not justify a new default.

**The probe probably causes the imbalance.** It adds 200 writes/s to a moving tenant, twice a server's mean load, and the
planner counts them. Seeds 12 and 13 ended 18% and 12% from the mean offered load, and on seed 12 `rebalance` had made that
worse. Without the probe they ended at 8% and 10%, in 174 and 193 s. The second of those runs had a p99 ratio of 5.95 on one
server; the cause was not found.

## With the second controller

Against 0.1.0 again, with direct I/O, on two sets of 29 machines. The figures are in [docs/performance.md](../../docs/performance.md).
Seeds 41 and 42 ran at `4dcac00`, and seed 43 at `b314f16`, whose controller cancels less growth after a stall.

- **The instrument had slowed 0.1.0.** With direct I/O it takes 257 to 287 s, not 362 to 438. Against the old figures the gain would
  have read 4.2; it is 2.6, 2.9 and 3.3.
- The fill rate and the CPU time of a move are within 25% of those of 0.1.0. So the gain still comes mostly from concurrent drains; the
  new controller only stopped losing it. With 20% spare budget, which leaves 1.2 moves per tenant, the time was 211 s.
- **Two of nine servers missed the latency guard in all three runs**, each time on `db-0`, where 0.1.0 held it. Its 39 small tenants
  leave within 9 s, at 80% CPU, and it is refilled last, so nearly all of its samples probably fall into a first wave or a fill with few requests, before
  the controller has reacted. That was not traced. Its 1 GB tenant then holds the drain for another 10 s. The third run of
  0.1.0 took 130 s, but lost a machine and has no checked result.
- With three members on each machine, the earlier controller took 438 s on new machines, at ratios below 1. The final one took 327 s.
- The unmeasured first runs on new machines, of two servers, took 41 and 57 s and missed the latency guard.
- A conversion hook of 30 s and `--max-draining 1` were not repeated. They took 376 and 363 s with the first controller.

The earlier drain of 8 tenants on one machine (`peers.drain_comparison`, first controller) made 2.04 tenants/s at a p99 ratio of 2.2,
against 1.44 and 3.9 for `rsync`, and 1.21 and 3.0 for `tar` over TCP.

## Wrong guesses

- The streaming copy was expected to carry much of the gain, as its prototype had. With an early controller it
  did, at 124 s, but the p99 ratio was 2.8. The controller that holds the guard gives that gain back.
- The pacing controller was tuned on fleets with one member for each machine and three or four servers. It was
  first run with three members on a machine, and with little spare budget, after the tuning had ended. It lost
  both: 811 s against 614, and 622 s against 436 and a `rebalance`.
- `plan` with the fill rate of a different run, of two servers, estimated 27% and 8% too little on seeds 11 and 13.
  The rate varies between runs as much as the estimate's tolerance.

## Not tried

- One controller for all members of a machine.
