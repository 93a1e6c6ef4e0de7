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

## Second version: remove the interference, then loosen the limit

The first version held the guard by filling at a quarter of the roofline. Unless stated, a figure below is one run of
two of three servers, with 32 tenants each, one 4-core VM per member, direct-I/O loop devices and 300 requests/s.

### What delays a request

The guesses were the journal and the event loop. `experiments/request_trace` times each step in a real member, and
`experiments/commit_interference.py` does it without the product. It was mostly **the wait for a core**. A commit wakes
the member, a kernel thread for its sync, the loop device's thread and the tunnel, on three machines. Niceness gives a
worker a small share, but once it runs it keeps its slice of 2 to 4 ms. Since Linux 6.12, a task that wakes up preempts
one with a longer slice.

| A filling primary without pacing, ms p50/p90/p99 | Idle | Niceness 10 | Plus a slice of 100 ms and `SCHED_BATCH` | Plus 4 times the bytes per `syncfs` |
|---|---|---|---|---|
| `pwrite` to the WAL, which can wait for the journal | 0.1/0.1/0.1 | 0.1/0.2/1.2 | 0.1/0.1/0.5 | 0.1/0.1/0.2 |
| The same and its `fdatasync` | 1.2/1.6/2.5 | 2.2/6.1/10.1 | 1.3/3.2/6.1 | 1.3/3.0/6.1 |
| A whole write | 4.9/6.0/9.0 | 9.8/18.6/29.5 | 8.5/16.9/25.7 | 6.2/10.3/13.9 |

So the WAL needed no change. The controller had faults of its own:

- Most reads were of missing rows, and were not samples. It saw 30 requests a second and 4 in a pause, and needed 19 s
  to reach its full level.
- It allowed twice the primary's own p90, about 13 ms. The client's p99 was 16 to 22 ms, so the guard allowed far more. The
  limit now uses the p95, and adds two round trips for the hops that the primary does not see.

### Each change

| Version; each row adds to the previous one | Time, s | Filling, files/s | CPU per move, s | Worst p99 / idle |
|---|---|---|---|---|
| First version; the machines' first run | 79.0 | 7,500 | 5.8 | 2.65 |
| Pacing off | 51.0 | 16,300 | 5.2 | 2.09 |
| Long slices | 47.7 | 15,900 | 5.3 | 1.55 |
| Larger sync batches | 45.7, 49.0 | 16,700, 16,900 | 4.9, 4.8 | 1.44, 1.62 |
| Pacing on, with the new limit | 52.8 | 15,100 | 5.3 | 1.62 |
| [Reads from every source member](streaming-copy.md#reading-from-every-source-member) | 39.4 | 17,200 | 5.0 | 1.75 |
| Backoff from slow connections, senders paced by bytes, fewer page faults | 41.4 | 15,700 | 5.0 | 1.57 |

`SCHED_IDLE` in the member's own group, instead of a niced group, gained nothing over the fourth row: 48.8 s and 1.63.

Two later changes were measured alone only in the controller's unit tests:

- One stall causes one decrease, but delays more requests at a higher request rate. Stalls delayed 3.7%, 4.5% and 6.3% of
  125, 250 and 500 requests/s. Now each further request of that stall cancels 40 fast ones: 2.2%, 2.3% and 3.3%. Limiting the
  growth per second instead collapsed under noise. Cancelling 70 for every slow request in the next 200 ms took 88 s on
  one machine instead of 22, although that host was also short of CPU.
- A source whose last tenants were all moving had only disk probes, which their writes delayed, and fell to the minimum.
  Probes are now also compared with those in pauses.

### All 9 servers on 27 machines

These runs include the [campaign changes](campaigns.md) of the same time, and cancel growth for every slow request.

| Run | Time, s | Filling, files/s | p99 / idle | Guards |
|---|---|---|---|---|
| Seed 1; the first run of 18 machines | 107 | 10,700 | 1.21-3.63 | p99 and write pause missed |
| Seed 2 | 88 | 12,300 | up to 1.58 | Held |
| Seed 2, at most one read in flight for each of eight pulls | 92 | 11,900 | 1.31-1.73 | Held |

In the first run, draining servers' round trips had a p99 of 27 to 41 ms, with normal syncs, even at a tenth of the level.
The inferred cause is other servers' copies on a shared network. The last row cuts the bytes in flight to a third for
that reason, but the congestion did not recur, so its gain is not shown.

### Beside a neighbour

With the sixth row's version, against its 39.4 s. Both runs held every guard.

| `--neighbour` | What it takes | Time, s | Worst p99 / idle |
|---|---|---|---|
| `disk` | 12% of the roofline | 53.0 | 1.85 |
| `cpu` | Half of the cores, and 15% of the roofline | 83.9 | 1.83 |

Both lose more than the roofline does. The roofline leaves 40% of the CPU idle, and a fill does not. Beside the CPU
neighbour, the level also fell to a tenth, probably because requests then wake up on the neighbour's cores.

### Three members on each machine

All 9 servers on 9 machines, with 20 tenants each.

| Version | Time, s | Worst p99 / idle | Servers above 2 |
|---|---|---|---|
| Long slices and the new limit | 233 | 5.69 | 4 |
| Reads from every source member | 154 | 5.49 | 5 |
| Backoff from slow connections | 155 | 2.67 | 3 |
| Senders paced by bytes | 168 | 2.21 | 1 |

The worst server's round trip to its standbys had a p99 of 99 ms, with no slow sync. Other servers' copies had queued
megabytes on the same pair of machines. That server lowered its level, and those that caused the queue saw nothing. A
sender's pace also covered only its file reads, under a third of its work. One controller for a whole machine was not
tried: the members have no common directory or process.

### On one machine

`--scale 0.2 --replica-count 1` on 32 cores. Runs marked * waited for the host's CPUs.

| Version | Time, s | p99 / idle of the servers |
|---|---|---|
| Baseline commit* | 33.3 | 3.7-6.4 |
| 0.1.0 | 76.2 | 1.2-2.7 |
| First version* | 70.1 | 1.6-2.4 |
| Pacing off | 18.1 | 1.8-3.9 |
| `pacing_delay_ms = 5`, large batches | 18.0 | 1.7-4.2 |
| The same, and slices of 0.2 ms for members* | 19.9 | 2.9-6.1 |
| 4.9, small batches* | 20.9 | 1.3-2.5 |
| **3, small batches** | 21.8 | 1.8-2.4 |
| 1.5, small batches | 36.6 | 1.6-2.5 |
| 3, and a stall's further requests cancel growth (current)* | 33.6 | 1.8-3.3 |

Large batches had a ratio of 7.1 on the shared disk, and small ones 3.2, at the same speed. So small batches stay, for
servers that allow less than 7 ms. With the bold row's version, `--preset shared-disk --scale 0.25` took 18.3 s at a ratio
of 3.0, and 0.1.0 took 25.6 s at 1.5. **Neither workload on one machine holds the latency guard.**

## Staging and large batches for the stand-in

The aim was 1.5 times the speed of `b920ad37`, with the latency guard held. Staging made PostgreSQL's rebuild twice as fast, and the stand-in has the same
protocol, so the guess was that `can_stage` alone would reach it. **It is slower, so it stays off.** `VARIANT=staging` and `VARIANT=large_batches` in `experiments/pacing_variants` repeat the runs.

`rebuild --server-count 5 --tenants-per-server 32 --scale 0.2 --requests-per-second 600 --idle-seconds 10`, without a spare server, on one 32-core machine. Each server had its own cores and file system.
The versions of each table ran in turn, on three seeds. The base is commit `54be33f3`. In runs marked \*, the CPUs waited over 200 s for the host, in total.

| | Seconds | Files/s into a filling server | Moves per tenant | Worst p99 / idle | Write pause p99, ms |
|---|---|---|---|---|---|
| `b920ad37` | 42, 41, 34 | 11,900, 12,800, 13,900 | 1.37, 1.33, 1.32 | 2.5, 2.5, 2.6 | 39, 41, 37 |
| Staging | 49, 51, 39 | 20,500, 19,700, 24,400 | 1.32, 1.32, 1.31 | 2.1, 2.8, 2.7 | 40, 49, 46 |

| | Seconds | Worst p99 / idle | Write pause p99, ms |
|---|---|---|---|
| `b920ad37` | 50, 42, 99\* | 2.5, 2.2, 154\* | 43, 46, 175\* |
| The base | 44, 46\*, 82\* | 2.3, 3.6\*, 3.8\* | 39, 45\*, 187\* |
| Always large batches | 40, 53\*, 37\* | 2.9, 3.9\*, 4.0\* | 101, 318\*, 208\* |

- An empty server fills 1.7 times as fast, but the campaign takes 14% to 26% longer. A stand-in's fill lasts about 2 s here, so the inferred cause is the fixed time of each chain's further phases. Real servers have 200 times the files, and were not tried.
- Without a spare, staging saves no moves in so small a fleet. It also costs the checker its independent count of concurrent copies, which failed the first runs.
- Large batches gained 9% in the one quiet run, and broke the write pause guard there. So the threshold of 7 ms stays.
- No version held the latency guard on one machine. A higher minimum level can only raise that ratio, so the constants stay too. It was not measured.
