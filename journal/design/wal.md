# The write-ahead log

## Problem

Three commits lie inside a move's write pause, and a server should sustain 20,000 durable writes a
second from one Python event loop. The WAL also counts against the file budget, and has to work on
a full disk.

## Layout: one ring file, frames found by a random marker

Segment files were ruled out without being built: they need spare inodes and a directory sync at
each roll. A ring usually stores its tail in a header, which is one more write to order against the
checkpoint. Instead every frame starts with eight random bytes chosen when the file is created.
Recovery finds all frames with `bytes.find` (17-20 ms for an empty 32 MiB file), takes the highest
sequence number and walks back to the checkpoint.

This also tells damage from a torn write. Only one frame is in flight at a time, so an unreadable
frame that has a successor was once synced. A parser that stops at the first bad frame would drop
the acknowledged writes after it without notice.

## One entry in flight

The unit of the log is a group commit, not a record, and the next entry is formed only when the
previous one has committed. Only the records of a cutover start earlier, up to four entries deep; see
[cutover-commits.md](cutover-commits.md). The simple form has three consequences that the rest relies on:

- Per record, the log does two list appends and creates one future. In a profile of the primary at
  256 concurrent writes, its own functions had about 4% of the samples, and the CPU time per write
  was 93 us with one member and 97-101 us with three (shared, busy machine; tmpfs).
- The uncommitted tail is at most as large as one full entry, so entries that a failover truncates
  cannot fill the ring.
- An entry with records proves that the earlier entries committed, except its `uncommitted_count`. A
  restarted member applies them before it talks to anyone, and the WAL needs no commit index.

## How to sync from an event loop

`experiments/wal_sync_methods.py` commits 256 bytes every 2 ms, with the methods taking turns.
"Busy" means that other callbacks use the interpreter all the time, 100 us each.

One run of 100 commits per cell on an otherwise idle 32-core VM with ext4; p50 / p99 in ms.

| Method | Idle loop | Busy loop |
|---|---|---|
| Inline `pwritev(RWF_DSYNC)` | 0.26 / 0.35 | 0.25 / 0.44 |
| `run_in_executor`, the first version | 0.40 / 0.75 | 543 / 2,674 |
| Dedicated thread, one system call | 0.27 / 0.58 | 430 / 2,203 |
| `pwrite` + Linux AIO `fdatasync` | 0.31 / 0.45 | 2.0 / 6.0 |
| `pwrite` + io_uring `fdatasync` | 0.29 / 7.0 | 0.70 / 0.94 |

The busy loop is a worst case, because it never blocks. On a shared machine, where the scheduler
preempts the loop, the executor's p50 was 59 ms.

The wrong guess was that a thread hop costs a fixed fraction of a millisecond, so that halving the
hops would be enough. That holds on an idle loop only. A busy loop releases and retakes the GIL at
every iteration; the likely effect is that the waiting thread's 5 ms switch timer keeps restarting.
A dedicated thread with a single system call starves just like the executor. The first run of the
experiment hit its 60 s timeout because of this.

An inline sync is fastest, but a slow disk would stop reads and the replies that failure detection
needs, so a shared slow disk would cause failovers. The choice is `pwrite` on the loop and an
asynchronous `fdatasync` in the kernel, through `caio`'s Linux AIO context.

## Full disk

Commits still succeed, because the WAL is preallocated, but checkpoints fail. In the first version
the ring then filled and every request hung, including the deletions that would free space. Now a
member whose checkpoint fails leaves `in_sync`. If none can take over, row writes are refused once
half of the ring is used, and the other half is kept for ledger decisions.

## A damaged last frame of a single member

An independent test flipped one bit in the last frame. Recovery took it for a torn write, so the member
served the old value, and gave the lost ETag to another client's write. Members with peers compare logs,
and were not affected.

| Option | Result |
|---|---|
| Write a mark after the sync | A power loss drops the mark, and syncing it doubles the commit. Not built. |
| Write the frame twice in a row | Both copies share a sector. With padding, the next frame overwrites the duplicate, so a torn write exposes its predecessor. Not built. |
| Mirror the ring | Doubles the file or the checkpoints, and needs a migration that fails on a full disk. Not built. |
| A duplicate at the far end of the free space, kept until the next frame is durable (chosen) | One more `pwrite` in the same sync, and no space. |

A clean rollback of the disk removes both copies, so ETags needed their own fix.

| Option | Result |
|---|---|
| Derive the ETag from the record's checksum | Invalidates every ETag that clients hold, and still repeats `Tenant-Lsn`. |
| Put the epoch and the generation in the LSN's high bits | Does not fit in 64 bits with a counter that cannot overflow, and depends on the catalog. |
| Start from the wall clock | Makes a safety rule depend on a clock. |
| A primary's first write to a copy skips a random number of LSNs (chosen) | Each change names its predecessor. Every primary skips, because the next write may be on another server. |

The step is at least 2^32, so it passes all lost writes, unless those began with a step of their own.
Two steps are equal once in two million cases. The first version drew any step, and a mutation test then
stopped failing: the history checkers recognize a lost write by its reused LSN. Steps now leave the low
16 bits counting the writes, and the checkers compare those.

## The format

| File | Contents |
|---|---|
| `wal` | 32 MiB, preallocated and overwritten as a ring. The header has the format version, the member's name and the incarnation. Each group commit is one checksummed frame and one `fdatasync`. A record is at most 4 MiB. |
| `assignment` | The member's copy of its server's catalog record, from which a lost catalog is rebuilt. |

A checkpoint starts when a quarter of the WAL is in use. Recovery ignores a torn last frame and
treats any other unreadable frame as damage. Each member writes each frame twice in one sync, far
apart, and recovers a damaged last frame from its duplicate. A failed sync ends the process, and a lock keeps a
second process out of the directory.
