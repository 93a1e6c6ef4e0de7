# Pacing by the latency of requests

Each figure is one run on seed 1, on VMs whose hosts have other guests. Differences below 20% are noise.
[bulk-io.md](bulk-io.md) describes the earlier controller, which is `VARIANT=commit_controller` in
`experiments/pacing_variants`, with its lock on `/`.

## The problem

Each member reacted to its own syncs. It saw neither CPU nor network queues, and measured its base only
while the machine had no bulk work. So if something else slowed the disk, it stayed near its minimum.

## The design

The primary times whole requests, and sends one level to its standbys. Senders are paced too. All bulk work
pauses for 200 ms every 4 s, at the same Unix times, and only requests in those pauses define the limit.
That costs at least 5% of the throughput. It needs no lock, because idle members also sample only then.

Two of three servers rebuilt, 32 tenants each, one 4-core machine per member, 300 requests/s. The network
limited these runs: see [streaming-copy.md](streaming-copy.md). The neighbour overwrites and syncs 32 MB on
every member's file system, with 0.1 s between writes, from about 8 s before the rebuild.

| Version | Time, s | Filling, files/s | Worst p99 / idle |
|---|---|---|---|
| Earlier controller and earlier copy | 80.1 | 7,900 | 1.52 |
| Streaming without pacing | 70.4 | 10,100 | 1.68 (noisy idle) |
| Limit of 2.5 times the p95, replies in flight during pauses | 83.2 | 8,500 | 3.55 |
| Limit of 2.5 times the p90 | 91.5 | 9,300 | 3.23 |
| Limit of twice the p90 | 74.4 | 9,300 | 1.46 |
| **The same, and a small window starts few workers** | 86.0 | 7,800 | 1.46 |
| With the neighbour: earlier controller and copy | 124.5 | 4,200 | 1.54 |
| With the neighbour: 2.5 times the p90 | 76.3 | 9,200 | 1.60 |
| **With the neighbour: twice the p90** | 87.7 | 7,100 | 1.92 |

The new controller did not slow down measurably under the neighbour. Without one, it gains no time here. At
twice the base, a busy server's window is often 1 to 3, which may cost more on a faster network. The
higher limit lost because it missed the guard.

## What failed

- **A limit from the 90th percentile alone collapsed.** With one member on a host with 40% steal, the level
  stayed at its minimum, and a rebuild took 200 s instead of 81. Noise that delays 5 to 10% of the requests
  does not move that percentile, but exceeds the tolerated fraction. The limit now also covers the pauses'
  slowest requests, and a slow request in a pause undoes the last decreases.
- **Pauses that were not empty.** A server's limit rose to 130-230 ms. The inferred cause is 4 MiB of replies
  on a link of 50 MB/s, which outlast the settling time. A batch, sync or read that would run into a pause now waits.
- **One history of 100 samples.** A stall in one pause raised the limit for half a minute. The base is now the
  median over eight pauses.
- **No samples, no recovery.** A draining server whose busy tenants had left stayed at a level of 0.03 for
  35 s. Disk probes now stand in for requests on senders too. They see no CPU or network queue, so a server
  with few requests is paced less strictly.

## On one shared disk

`--preset shared-disk --scale 0.15` at 800 requests/s, 24 members on 8 cores, ext4 with `discard` and no
journal. That machine is too small for the guard, which every version missed.

| Version | Time, s | Worst p99 / idle |
|---|---|---|
| Earlier controller and copy | 48.2, 38.3 | 4.5, 4.2 |
| Up to 8 workers, small batches only | 38.9 | 5.0 |
| Up to 4 workers | 29.1 | 3.7 |
| **Up to 8 workers, but no more than the window** | 34.5, 36.4 | 5.6, 3.8 |
| The same, without merged discards or preallocation | 40.8, 41.9 | 5.6, 5.3 |
| The same as the default, with a limit of 2.5 times the base | 30.0, 27.6 | 5.7, 6.3 |

At scale 0.25, up to 8 workers without that bound had a ratio of 7.6, twice, against 3.5 and 3.6 before. The
inferred cause is the start of processes, which pacing cannot slow. Merged discards still save about 14%, so they stay.
