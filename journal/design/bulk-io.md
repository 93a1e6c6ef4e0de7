# Rebuild time: copying and deleting under live traffic

Figures are from an otherwise idle 32-vCPU AMD EPYC VM whose one virtio disk has ext4 without a
journal, mounted with `discard`. All servers share it. The host has other guests, so single runs
differ by 20% or more. The current figures are in [docs/performance.md](../../docs/performance.md).

[streaming-copy.md](streaming-copy.md) and [pacing.md](pacing.md) replace the transfer window and the controller below.

## The problem

The expectation was that the first version would be slow, and that tuning would halve its time. It
was not. At half scale it rebuilt in 18.9 s, moving 7,900 files/s, and the disk can create and then
delete about 8,700 files/s. But it missed two guards: live p99 was 2.9 times idle, and the longest
pause 76 ms. So the work became to keep that speed and hold the guards.

## What the disk can do

`experiments/bulk_io.py`, 5 KiB files, one run each. A probe syncs a block 500 times a second; its
idle p99 is 0.5 ms.

| Creating | Processes | Files/s | Probe p99, ms |
|---|---|---|---|
| One `syncfs` at the end | 4 | 35,800 | 44.1 |
| `fsync` of each file | 4 | 2,500 | 1.7 |
| `syncfs` every 64 files | 6 | 32,200 | 4.1 |
| `sync_file_range` every 32 files | 8 | 46,400 | 10.1 |
| `sync_file_range` every 8 files | 4 | 23,100 | 3.8 |
| `sync_file_range` every 4 files | 8 | 32,900 | 2.9 |
| `sync_file_range` after each file | 8 | 10,300 | 1.6 |

| Deleting | Processes | Files/s | Probe p99, ms |
|---|---|---|---|
| Inode order | 1, 2, 4, 8 | 6,900, 9,300, 8,300, 11,300 | 1.2, 1.1, 3.1, 4.7 |
| Reverse inode order | 4 | 9,100 | 2.4 |
| Directory order | 4 | 7,600 | 2.6 |

Latency follows the work in flight, not the rate. Frequent `syncfs` is as good as `sync_file_range`
here, but it also flushes every other program's pages, so batches use `sync_file_range`, with one
`syncfs` per manifest. Two or three concurrent unlinks already reach most of the deletion rate.

## Attempts to do less work per file

Deletion is 80% of the device's time, because each unlink waits for one discard. On a busier machine
of the same kind, 8 processes deleted 197,000 empty files/s, 22,800 files/s whose blocks were
allocated but never written, and 11,200 written files/s.

- **Exchanging extents** (`EXT4_IOC_MOVE_EXT`), so that one large discard covers the written blocks of
  many files. The figures above bound the gain at 2 times. The kernel refused the call with `EPERM`,
  so it was dropped.
- **Reusing inodes.** Renaming and overwriting runs at 79,200 files/s, against 8,800 for creating and
  later deleting. It needs a server that retires one copy and then imports another. In a rebuild, a
  drained server imports only after its conversion, which must erase it, and the other servers
  import first and retire last. Spare inodes kept across the conversion would hold deleted tenants'
  bytes, or cost a write each to clear, and a reimaged host would not have them. So only the
  experiment has this. It would help a rebalancer that swaps tenants.
- **Fewer moves.** A campaign drains the second server onto the first, so two servers take three
  transfers of a server's files, not four. The first version already did this.

## Merging discards

The conclusion above, that 10,600 unlinks/s is the hardware's limit, was wrong. The limit is per
request. Without a journal, ext4 frees an extent with one synchronous discard, and the block layer
merges discards of adjacent blocks only while they wait in the scheduler. They never wait, because
the device takes 128 requests at once. But `mq-deadline` holds requests of the idle I/O class while a
best-effort request is in flight.

`experiments/request_merging.py DIRECTORY CASE` deletes files while it creates as many. One run each:

| Deletion | `CASE` | Files/s | Discards per file | Probe p95, ms |
|---|---|---|---|---|
| 4 threads | `1,4,1,0,8,0` | 7,700, 8,300 | 0.94 | 1.7, 1.5 |
| 16 threads on neighbouring files | `1,16,1,1,8,0` | 10,200 | 1.00 | 4.4 |
| The same, all idle | `1,16,0,1,8,0` | 9,700 | 0.71 | 3.1 |
| Every 4th is best-effort | `1,16,4,1,8,0` | 11,200 | 0.45 | 1.5 |
| 32 threads, every 6th | `1,32,6,1,8,0` | 13,100 | 0.38 | 2.1 |
| The same, not pinned to one CPU | `1,32,6,0,8,0` | 11,700 | 0.40 | 2.4 |
| 2 processes of 32 threads, every 4th | `2,32,4,1,8,0` | 20,100 | 0.38 | 2.3 |
| 2 processes of 16 threads, every 6th | `2,16,6,1,16,0` | 15,400 | 0.40 | 2.8 |
| The same, with idle writes too | `2,16,6,1,16,1` | 18,400 | 0.33 | 2.1 |

Opening and unlinking a batch first, so that only `close` is left for the threads, merged no more.

In the reference fleet at scale 0.7, seed 1, one run each, on hosts with differing load:

| Version | Files/s | Discards per file | p99 / idle | Longest pause, ms |
|---|---|---|---|---|
| Idle unlinks, one best-effort thread | 9,700 | 0.66 | 2.85 | 77 |
| The same, with idle writes | 9,200 | 0.66 | 8.85 | 177 |
| Every 5th unlink is best-effort (host short of CPU) | 5,800 | 0.69 | 2.26 | 28 |
| The same, and each batch is preallocated | 11,600 | 0.35 | 1.63 | 25 |
| The same, with write batches 40% smaller | 10,000 | 0.36 | 1.74 | 28 |
| The same, with 32 threads per share instead of 16 | 10,300 | 0.35 | 1.81 | 29 |

**Idle writes failed.** They merged 4 to 1 and won the experiment, but in the product every commit
stalled for up to 240 ms during some `syncfs` calls. Kernel stacks taken during a stall showed tasks
in `wbt_wait`. Held writes apparently occupy the writeback throttle's slots, while `syncfs` keeps a
best-effort request in flight through the remaining one. Discards have slots of their own, about 48.
Threads beyond those wait where nothing merges, so a member's deletions get a window of at most 4.

**The product first merged half as well as the experiment.** `FIEMAP` showed that 80% of seeded files
did not follow their predecessor on disk. The likely cause is that each job's `syncfs` writes all
other jobs' dirty files, interleaved. With `fallocate` for a whole batch before its first write, that
fell to about 5%, and to 20% for the smaller batches of a paced move.
`experiments/block_adjacency.py` does not reproduce the 80%: with 12 writers it gave 17% without
preallocation and 14% with it, and 30% for `fallocate` file by file.

Merging needs adjacent files, so it helps copies that were seeded or moved, not tables that were
created one at a time. There it costs throughput: on files that 16 processes had written at once,
64 idle-class threads unlinked 7,400/s and 12 plain processes 13,000/s (3 runs). With a journal, or without `discard`, an unlink does not wait for a discard.

## CPU per file

Workers' user and system time to read, send, create and delete one 5 KB file, without TLS or traffic,
with both servers confined to 2 cores of a busy machine:

| File system | Before, µs | After, µs |
|---|---|---|
| No journal, `discard` | 284, 343 | 168, 194 |
| Journal, on a loop device | 182 (175-207) | 172 (166-175) |

Before, 23% of the first row was `futex`: a thread made two system calls for each file and took the
GIL after each. Now the event loop starts writeback, a thread waits for the last file only, and the
unlink threads share one CPU. With a journal, 74% of what remains is kernel time: 22% open, 15%
unlink, 13% writeback, 8% write.

## CPU per replicated move

On two-core VMs a campaign was bound by CPU: a move of 5,000 files and 25 MB cost 9.0 CPU seconds on
its six machines, of which workers had 4.6 and kernel threads 1.4. The first guess was Python's work
for each table. That was wrong: a pull and its sender together take 29 µs per file on tmpfs, system
calls included, and the VMs spent 400. Two thirds of the workers' time was in the kernel. A member's
event loop does no work per table, and standbys already copied at the same time as the primary.

`experiments/file_cpu.py`, on journaled ext4 on a direct-I/O loop device, as those VMs have. µs of CPU
per 5 KB file, kernel threads included, two runs on a busy machine:

| Creating | With `fallocate` | Without |
|---|---|---|
| `sync_file_range` every 8 files | 208, 180 | |
| `sync_file_range` every 32 files | 149, 140 | 125, 132 |
| `syncfs` every 64 files | 143, 153 | |
| `syncfs` every 128 files | 118, 123 | 101, 108 |
| `syncfs` every 512 files | 88, 95 | 85, 82 |
| One `syncfs` | | 84, 85 |

A cached read adds 6 and an unlink 31, so the floor for 15,000 files is 1.8 s. `sync_file_range` sends
one request for each file, and each request costs a wakeup, an exit from the VM and an interrupt.
`syncfs` merges adjacent files. Its batches delay a commit by milliseconds, so only a member whose
allowed delay covers that uses them. `fallocate` stayed, for the sake of merged discards.

`benchmarks.move_cost`, one run each on a busy machine. Each row adds to the previous one.

| Change | Workers' CPU seconds per move |
|---|---|
| Before | 3.48 |
| No threads: a worker waits for the previous batch itself, and unlinks itself until unlinks block | 2.82 |
| 256 KiB replies, each in one socket write; the load average had risen from 35 to 90 | 3.12 |
| `syncfs` every 260 files | 2.51 |

The disk probe also ran 100 times a second on machines whose writes take 10 ms. Its interval now
follows the allowed delay. With all of this the VMs spent 6.1 s per move, and went from 0.137 to 0.22
moves a second each (one run each). They still made 0.53 write requests per file, so about half of the
jobs used small batches. The allowed delay had ignored the round trip from the app server, and now
includes an estimate of it.

Those VMs evict idle pages, so sources often read cold files. A non-blocking read, and then a thread
that opened 16 files again, cost 66 µs per file. `POSIX_FADV_WILLNEED` on 32 files and then blocking
reads cost 27. One `io_submit` of 32 non-blocking reads, which lets the requests merge, cost 22: too
little gain for a system call without a wrapper.

Traces showed commits of 135 to 220 ms between one pair of VMs, with no slow sync. Eight pulls could
have 8 MiB in flight there, which is the inferred cause. The limit on reads is now per sender instead
of per job. Its effect was not measured alone.

Starting a worker takes about 0.3 s of CPU, once for many moves, and was left as it is.

## Transfer options

`experiments/transfer_options.py` runs the real pull and send jobs, here on a busy machine. A tenant
has 5,000 files and 25 MB. Seconds, median (range) of 3 runs. Links are simulated, and those rows
used tmpfs.

| Three tenants, to three servers of three members | 1 Gbit/s | 10 Gbit/s |
|---|---|---|
| Fan-out from the source's primary | 2.30 (2.26-2.30) | 2.69 (2.48-3.11) |
| Chain through the target's members | 1.65 (1.48-1.78) | 1.58 (1.42-1.89) |
| **Each member from a different source member** | 1.46 (1.09-1.60) | 0.59 (0.50-0.70) |

The guess that a chain only adds its stages' times was wrong for a drain, where one sender is the
limit. Pairs beat both, and are in the product.

| One tenant | 100 Mbit/s | 1 Gbit/s |
|---|---|---|
| **Uncompressed** | 2.08 (2.07-2.08) | 0.31 (0.26-0.34) |
| zlib level 1, random rows | 2.08 (2.08-2.10) | 0.69 (0.61-1.46) |
| zlib level 1, hexadecimal text | 1.27 (1.26-1.32) | 0.84 (0.77-0.94) |

Moves stay within a region, whose links are faster than zlib, so compression stayed out.

| Cold cache; files read ahead | 1 | 16 | 64 |
|---|---|---|---|
| Random order | 2.86 (2.49-3.66) | 0.83 (0.80-1.03) | 1.51 (1.35-1.81) |
| Inode order | 2.20 (1.85-2.71) | **0.88 (0.75-1.94)** | 0.76 (0.73-0.80) |

Readahead gains 2.5 times, and order is within the noise. The product already read 16 files at once in
manifest order, which is inode order for a seeded or moved copy.

A 1 GB tenant took 3.11 s (2.76-3.98) in one worker, 1.92 s (1.72-1.94) in two parts and 1.26 s
(1.02-1.28) in four. That helps one move without traffic. In a drain, other tenants already use the
workers and the pacing window, and parts would need a shared manifest, so splitting stayed out.

## Pacing

Reference benchmark at half scale, seed 1, `replica_count = 1`, one run for each line.

| Version | Time, s | Files/s | Worst p99 / idle | Longest pause, ms |
|---|---|---|---|---|
| Fixed: one batch of 32 files per worker | 18.9 | 7,900 | 2.88 | 76 |
| Window, 0.8 ms of allowed delay | 36.7 | 4,800 | 1.39 | 37 |
| Window, 1.5 ms | 22.9, 25.3 | 6,900, 6,000 | 1.60, 1.87 | 45, 60 |
| Window, 2.2 ms | 17.5 | 8,100 | 1.44 | 19 |
| 2.2 ms, twice the unlinks per share | 22.6 | 6,800 | 1.58 | 19 |
| 2.2 ms, batches of 4 files instead of 8 | 22.5 | 6,700 | 1.71 | 59 |
| 2 ms, on a host that was short of CPU | 30.2 | 5,200 | 1.70 | 26 |
| The same, window grows 60% faster | 21.6 | 7,400 | 1.60 | 29 |
| The same, 128 unlinks per batch instead of 32 | 18.1 | 7,800 | 2.27 | 22 |
| 2 ms, unbiased base, floor 0.5, 40% faster growth | 18.7, 17.5 | 7,800, 8,300 | 1.71, 1.87 | 25, 34 |

The window goes to the oldest jobs first, so the first retired copy is being deleted while later
copies still run. A member with few commits measures the disk with a probe write instead; otherwise
an emptied source would delete at full speed on a disk that others share.

The first controller took the lowest tail latency that it had ever seen as its base. That is biased
low, so ordinary noise counted as congestion. On 52 separate machines, half of the members stayed near
the minimum window while their hosts were 55-90% idle. The base is now the lower quartile of recent
estimates. The allowed delay then was a setting, which had to be 15 ms on those machines. Now the
primary times whole writes, replication included, and the allowed delay follows that time.

| Allowed delay | Result with default settings and `replica_count = 3`, one run each |
|---|---|
| A whole write | 13 two-core VMs: no window below 3, 60% at the cap of 8, 0.155 moves/s per VM |
| The same, with a cap of 16 and two workers | 28 VMs: 0.158 moves/s per VM, so no gain. p99 was 2.2 times idle on the median server. |
| The same, on one machine at scale 0.2 | 20.4 s, but p99 was 4.9 times idle |

Two changes followed together. The allowed delay is half a write, because a write can wait for two
commits. And a deletion's threads scale with its share: before, even a waiting job ran its first 512
files with 16 threads. Pacing still sees only the local sync. Feedback from the latency of whole
writes would also see a shortage of CPU, and has not been measured.

Stalls of the event loop caused the longest pauses, and not the disk: see
[write-pause.md](write-pause.md).

## With a journal

On ext4 with a journal and without `discard`, on a loop device on the same disk, the first controller
took 22.3 s (7,100 files/s, p99 1.91 times idle), with the targets' windows at their minimum.

## At full scale

With 7% of commits allowed to be slow, three new seeds took 45.9, 40.7 and 39.8 s at p99 ratios of
2.00, 1.99 and 1.77. Half scale had promised more margin than that, so the target went back to 5%. The
first of those seeds then took 46.3 s at a ratio of 1.77.

With merged discards, on seeds 41, 42 and 43. The first two rows alternated.

| Version | Time, s | p99 / idle | Longest pause, ms |
|---|---|---|---|
| Baseline | 69.0, 44.9, 47.4 | 14.8, 13.1, 3.3 | 305, 258, 71 |
| 2 ms of delay, 5% slow, cap 16 | 25.8, 29.9, 32.6 | 1.78, 2.57, 2.03 | 80, 36, 28 |
| 1.5 ms, 3.7% slow, cap 8: the default | 32.8, 34.9, 37.2 | 1.57, 1.91, 1.50 | 63, 29, 21 |

The long pause of seed 41 is unexplained. In earlier traces, commits stalled for 30 to 60 ms while a
worker's `rename` or `fsync` took as long.

## Members stuck at the minimum window

With that default, the reference rebuild at scale 0.4 was slower than the baseline. One cause was
extra moves, by the rebalancer. A timeline showed the other: two drains took 10 s together, and the
refill then took 18 s, with its target finishing one small move a second. Three things caused that.

- Every window grew by the same factor. Members that share a disk see the same slow commits, so the
  ratio of their windows never changed, and one could stay at the minimum while others filled the disk.
  Growth is now proportional to the square root of the window.
- A deletion with a share of 0.3 had 30% of the threads for 30% of the time, and merged few discards.
- The base latency covered 8,192 commits, so a busy member needed minutes to accept a rise that its
  neighbours had caused. It now covers 1,024.

Repeated rebuilds of one fleet at scale 0.4 without the rebalancer, one run for each figure. The
machine had a load average near 80, so the differences are barely above the noise. All three rows
have the shorter base.

| Version | Files/s | Discards per file | Window, 10th to 90th percentile |
|---|---|---|---|
| Equal growth | 4,300; 5,800 | 0.64; 0.46 | 0.36-5.6; 0.37-6.7 |
| Deletions keep their threads | 4,700 | 0.54 | 0.34-4.0 |
| The same, and square-root growth | 6,000; 5,500 | 0.47; 0.43 | 0.51-1.9; 0.34-3.8 |

At a raised CPU priority, 46 moves took 28.8 s before all changes of this section and of "CPU per
replicated move", and 14.0 s after them. A fixed window of 8 moved 10,300 files/s. On an idle machine
the controller reached 9,600 to 10,000 in four runs, at p99 ratios of 1.4 to 1.7. Those four included
36% slower growth and a cap of 3, so neither constant is critical. Two runs while the host was short
of CPU gave 6,600 and 7,800, and one pause of 82 ms.

The comparison with the baseline on new seeds then missed the latency guard in two of three runs, at
5.7 and 5.1 times idle. The version before these changes had 1.6 to 1.8, and took 21.3 s (14.6-26.2)
against the baseline's 15.1 (13.9-17.3). Those two seeds were run again on another VM, with every
commit logged, and the miss did not recur:

| Seeds 92 and 93, one run each | Time, s | p99 / idle | Highest base latency, ms |
|---|---|---|---|
| Unchanged | 11.6, 9.8 | 1.58, 1.61 | from 1.1 to 2.0, and to 1.4 |
| A base of 8,192 commits, and no large batches under traffic | 10.1, 10.1 | 1.66, 1.54 | 1.1, 1.2 |

So the first VM's disk may have been slower, but that is not shown. The log does show a weakness: a
member without jobs samples its base while its neighbours copy, and the shorter history lets that
raise the base within seconds. At about 4 ms it would switch to large batches, which raise the
latency further. The next section confirms that weakness.

## A base latency that raised itself

This section's figures are from an 8-vCPU VM with the same kind of disk, at scale 0.4 unless stated.

The first traced run showed the drift in full. The members' bases rose from 2.2 ms to at most 5.9, the
last 17 of 53 pulls used large batches, and the commits' p95 went from 5 to 12 ms. The limit is about
twice the base, a busy member keeps the disk at its limit, and an idle neighbour takes that as its
base. Two simulated members that used a disk in turn went from 2.9 ms to 5.3, 10.2 and 17.1, which was
the largest window. Tests with synthetic latencies found three related faults.

| Fault | Fix |
|---|---|
| A member sampled its base during its neighbours' jobs | Busy members hold a shared lock on `/`, and the others then take no samples |
| 768 slow commits, under 2 s on a busy member, became the base until its jobs ended | At most one tail estimate a second, so a rise takes 24 s |
| A member whose first write came during bulk work kept that one sample as its base | The median of 15 |
| A job that began without traffic kept its large batches | Each share update carries the batch kind |

A longer history and a windowed minimum were rejected without a run: they delay each doubling, and a
real drain lasts hours. The lock removes the feedback.

| Seeds 91, 92, 93; not alternated | Time, s | p99 / idle | Longest pause, ms | Highest base, ms |
|---|---|---|---|---|
| Before | 14.4, 25.8, 18.0 | 2.07, 2.31, 2.53 | 37, 66, 23 | 2.4, 5.9, 2.2 |
| All four fixes | 29.3, 24.2, 22.0 | 1.73, 2.41, 2.25 | 27, 26, 24 | 1.9, 1.0, 1.5 |

**The fix costs time, and did not lower the p99 ratio of these short runs.** Some of the earlier speed
came from the raised limit. The base also no longer follows a host that becomes mildly slower: windows
stay near 0.5, so some member is always busy. That probably explains a full-size run of 109.8 s, at
4.2% steal; it was not traced. The old code took 47.1 s on that seed, at 0.2% steal, with a pause of
86 ms and a ratio of 2.66. Under synthetic noise, the window ended above 4 for 142 of 200 seeds,
against 160 before, so that test now takes a median of seeds. The fix stayed, because the old limit
had no bound. The next thing to try is a short, periodic suspension of all bulk work on a machine, to
measure the base again.

Taking the median of seeds hid a bias. The lower quartile of the tail estimates is below the real 95th
percentile, so noise still counted as congestion: 6 of 21 seeds ended below 4, the worst at 1.0. With the
median of 48 estimates a lasting rise still takes 24 s, and the worst seed ends at 4.2. The test now
requires that of every seed. The effect on real disks was not measured.

### Slow discards

The drift does not explain every miss. Nearly every traced run has about 2 s in which the commits' p95
is 5 to 11 ms although the windows are near the minimum, always during a deletion, and not of a
particular tenant. A test that alternated phases of about 20 ms caught one such period. A probe's p95
was 0.7 ms without bulk work, 0.9 during writes, and 3.9, 3.7 and 10.7 during unlinks by 1, 4 and 16
threads. The timing suggests that discards wait for the host's periodic writeback, which a guest
cannot confirm. Fewer threads after a slow batch did not help on a busy machine: 13% of the commits
took over 5 ms with 4 threads and 15% with 16, at a third of the rate (37 batches each).

A ratio of 5.1 also appeared once on the 32-vCPU machine, while other programs raised its load average
from 2 to 22. Which of these three causes produced the two earlier ratios above 5 is not known.

### Tuning that gained nothing

Alone on the disk, continuous small batches beat a share of the time: 2 files per batch wrote 7,900
files/s and a share of 0.4 wrote 2,100, both at a probe p95 of 1.1 ms. In the fleet that did not
carry over. During a rebuild on 8 cores, the members and app servers waited for a CPU 0.9 s per second
in total, against 0.14 without moves. Repeated rebuilds of one fleet, with the variants in turn:

| `VARIANT` in `experiments/pacing_variants` | Runs | Files/s | p99 / idle |
|---|---|---|---|
| None | 3 | 4,300 (4,000-5,800) | 2.05 (1.91-2.52) |
| `three_files` per batch | 3 | 2,900 (2,700-6,300) | 1.57 (1.57-2.20) |
| `continuous_deletion` | 3 | 5,500 (4,600-5,900) | 2.10 (2.04-2.57) |
| Both | 3 | 4,100 (3,300-5,600) | 2.76 (2.22-4.52) |
| None, on another fleet | 4 | 4,900 (4,400-5,600) | 1.98 (1.89-2.24) |
| `slow_start` | 4 | 4,400 (2,700-5,100) | 2.20 (2.06-2.33) |
| The same, with half the minimum window and 18% slower growth | 4 | 3,800 (3,000-4,100) | 2.07 (1.57-2.57) |

Sixteen more rebuilds varied six factors at once. Each effect is from a regression that includes the
steal time, with its standard error:

| Factor | Files/s | p99 of all requests |
|---|---|---|
| `continuous_deletion` | -7% ± 12 | +5% ± 9 |
| `slow_growth`, with half the minimum window | -23% ± 9 | -14% ± 6 |
| `one_mebibyte` batches of large tables | +11% ± 9 | -2% ± 7 |
| Unlink threads not pinned | +3% ± 9 | +5% ± 6 |
| Workers in `SCHED_IDLE` (`experiments/worker_scheduling`) | -9% ± 11 | -6% ± 8 |
| Workers with 10 ms time slices | -2% ± 9 | +4% ± 6 |
| 1% of steal time, against none | -27% ± 10 | +14% ± 8 |

Only `slow_growth` is above the noise, and it still missed the guard in 3 of its 8 runs. So the
constants stayed. Limiting the worker count to the window changed nothing either: the workers that
seed the tenants are still running when the rebuild starts. `short_history` restores the first two
faults, for comparison.

## Changes that gained nothing, and were removed

- **Other divisions of the window**, in `experiments/window_division`. Half of the window for the
  oldest job should have started deletions sooner, but both it and equal shares rebuilt at 9,600
  files/s on an idle machine. Doubling the deletions' shares looked better, because two deletions of
  16 threads unlinked 17,500 files/s and one only 9,000, at the same commit latency. In three rounds
  of three drains on a busy machine, the medians were 1.37, 1.45 and 1.42 tenants/s for equal shares,
  1.58, 1.69 and 0.75 for halving, and 1.25, 1.71 and 1.50 for doubling. An idle machine may yet show
  a gain for doubling.
- **One shared `syncfs` for concurrent small imports**, instead of six `fsync`s each: 4,000 small
  tenants left a server in 18.4 s with it and 18.0 s without.
- **Clearing the caches of an idle member**: its RSS was 103 MiB with it and 100 MiB without, probably
  because longer-lived objects share the allocator's arenas.
