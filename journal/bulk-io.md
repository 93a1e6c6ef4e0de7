# Rebuild time: copying and deleting under live traffic

Figures are from an otherwise idle 32-vCPU AMD EPYC VM whose one virtio disk has ext4 without a
journal, mounted with `discard`. All servers share it. The host has other guests, so single runs
differ by 20% or more. The final figures are in [docs/performance.md](../docs/performance.md).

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
  later deleting. But a campaign never imports onto a server that has just retired a copy, except
  across its conversion, which must erase it. No file of a rebuild could be reused, so only the
  experiment has this. It would help a rebalancer that swaps tenants.
- **Fewer moves.** A campaign drains the second server onto the first, so two servers take three
  transfers of a server's files, not four. The first version already did this.
- **Not built:** splitting one tenant across workers (the device is the limit, not a worker),
  compression (seeded rows are incompressible), and chaining transfers through the standbys (it adds
  their times, where fan-out only adds reads on the source).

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
estimates, and the allowed delay is a setting, because a member cannot know how much network time its
clients' latency includes.

Stalls of the event loop caused the longest pauses, and not the disk: see
[write-pause.md](write-pause.md).

## With a journal

On ext4 with a journal and without `discard`, on a loop device on the same disk, the first controller
took 22.3 s (7,100 files/s, p99 1.91 times idle), with the targets' windows at their minimum.

## At full scale

With 7% of commits allowed to be slow, three new seeds took 45.9, 40.7 and 39.8 s at p99 ratios of
2.00, 1.99 and 1.77. Half scale had promised more margin than that, so the target went back to 5%. The
first of those seeds then took 46.3 s at a ratio of 1.77.

## Changes that gained nothing, and were removed

- **One shared `syncfs` for concurrent small imports**, instead of six `fsync`s each: 4,000 small
  tenants left a server in 18.4 s with it and 18.0 s without.
- **Clearing the caches of an idle member**: its RSS was 103 MiB with it and 100 MiB without, probably
  because longer-lived objects share the allocator's arenas.
