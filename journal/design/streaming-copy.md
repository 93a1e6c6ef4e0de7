# Streaming the first copy

Figures are from 4-core VMs, one for each member, with TLS and a tunnelled network, on seed 1. Each is one
run. The hosts have other guests, and two runs of one version differed by 20% or more.

## The problem

A filling server created 5,500 files/s on machines that can create 20,000, at half of its CPU. A pull
had two reads of 256 KiB in flight, waited for each `syncfs`, and shared one of two workers. A tenant
of 1 GB held a drain for 75 s.

## The design

A prototype had pushed files over a connection of its own, between blocking processes. That needs a
second implementation of authentication, verification, resumption and cancellation, which the
simulation would not run. A sliding window over the existing `ReadTables` has the same effect: the
sender's reads, the network and the receiver's writes overlap, and each request is a credit.

- The receiver reads 16 batches ahead of its writes, but bounds the bytes in flight separately.
- A large batch is synced while the next one is written. The manifest waits for that sync.
- A member has one worker for each core, instead of one for two.
- `fallocate` is called only on ext4 with `discard` and no journal, where [merged discards](bulk-io.md) need it.

One pull of 300 MB in 200 KB files, without TLS or traffic, against a plain TCP stream between the same
two machines. MB/s; the four pairs ran at the same time.

| Pair | Plain TCP | 256 KiB in flight | 512 KiB | **1 MiB** | 2 MiB | 4 MiB | Cold cache: 1 MiB, 2 MiB |
|---|---|---|---|---|---|---|---|
| 1 | 232 | 132 | 171 | 222, 186 | 239 | 232 | 115, 194 |
| 2 | 53 | 49 | 57 | 51, 75 | 55 | 74 | 58, 68 |
| 3 | 69 | 56 | 64 | 69, 70 | 59 | 63 | 53, 65 |
| 4 | 50 | 51 | 66 | 48, 72 | 69 | 67 | 56, 68 |

So the window reaches the network's rate, and a push could not be faster. 2 MiB would gain on a fast pair
with a cold cache, but is a queue of 40 ms on a slow one.

## In a rebuild

| Two servers rebuilt | Time, s | Filling, files/s | CPU per move, s | Worst p99 / idle |
|---|---|---|---|---|
| *4 servers of 40 tenants* | | | | |
| Before; the machines' first run | 109.4 | 5,500 | 6.6 | 0.76 (noisy idle) |
| Before, pacing off | 81.6 | 9,300 | 6.1 | 2.92 |
| Streaming, with the earlier pacing | 80.9 | 6,300 | 6.7 | 1.90 |
| *3 servers of 32 tenants* | | | | |
| Streaming with 2 MiB in flight, pacing off | 59.2 | 12,500 | 5.6 | 4.48 |
| *The same on other machines, with direct I/O* | | | | |
| Before | 80.1 | 7,900 | 5.8 | 1.52 |
| Streaming with 1 MiB in flight, pacing off | 70.4 | 10,100 | 5.2 | 1.68 (noisy idle) |

[pacing.md](pacing.md) has the runs with both changes.

**The targets of 80% of the roofline and 3.5 CPU seconds were missed.** A move waits for the slowest of its
three pairs of members. Three of the four pairs above carry 50 to 70 MB/s, which is 10,000 to 14,000
files/s, against a roofline of 24,000. That was found late: the first guesses were the window and the
sync batches.

Python is not the cost. Sending and receiving a file takes 26 µs of user time, of the 350 µs that
a move spends on each file of a member.

## Sync batches

`experiments/commit_interference.py` creates 5 KB files in four processes, while a probe commits every 5 ms.
Ranges of four machines:

| Files per `syncfs` | Direct-I/O loop device: files/s | Probe p99, ms | Buffered loop device: files/s | Probe p99, ms |
|---|---|---|---|---|
| 64 | 15,300-20,300 | 7-9 | 14,800-18,100 | 8-10 |
| 256 | 21,300-26,300 | 9-12 | 16,100-25,500 | 10-24 |
| 1,024 | 23,000-28,200 | 8-10 | 13,800-22,000 | 19-24 |
| 4,096 | 22,300-27,900 | 8-11 | 12,500-14,500 | 22-27 |

Batches beyond 256 files gain little, so they have 130 to 1,000. The buffered device caches every byte
twice. Its later cases are probably slow because the VM touches new memory, and not because of their size.

## Reading from every source member

Each target member read from one source member, so a move ran at the speed of the slowest of three pairs. Plain TCP
showed that the limit is for each pair, and not for each machine. Six receivers got 34 to 230 MB/s from one sender, and
220 to 410 MB/s from three at once.

A pull now asks the sender's peers for their manifests, and reads a table from any member whose entry is identical. It
still verifies against the one sender's manifest, and fetches a mismatch from that sender. Two servers took 39 s instead
of 53, and the drain with the 1 GB tenant 17 s instead of 22 to 27.

Sending each read to the emptiest window kept a slow connection full: eight pulls queue 60 ms at 34 MB/s. A connection
whose read was more than 3 ms slower than the best now stays idle for ten times the excess. The difference omits the receiver's
own delay. [pacing.md](pacing.md#three-members-on-each-machine) has its effect.

## Where the CPU time goes

A move costs 5.0 s: members 0.2, workers 1.1 user and 1.8 system, and kernel threads and the tunnel 1.9. Of a filling
machine's busy time, `perf` gave 28% to kernel threads, 26% to user code, 23% to `openat`, 9% to `pwrite` and 6% to the
tunnel's process. The interpreter's loop had 6%, so the per-file code was not rewritten. A fill keeps 80 to 90% of the
cores busy, at 62% of the roofline, which has no network. **The targets of 80% and 3.5 s are still missed.**
