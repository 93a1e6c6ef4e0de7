# Write pause and the data path

The protocol itself is in [cutover-protocol.md](cutover-protocol.md). Unless stated otherwise, figures
are from an otherwise idle 32-vCPU AMD EPYC VM with ext4 and `replica_count = 1`.

## Source decides, against a catalog commit in the pause

`experiments/conventional_cutover` removes the source's token delivery and its redirects from the real
system. Writes then resume only after the orchestrator has recorded the switch, activated the target
and published the route. The fault kills the move's orchestrator just before it records the switch; a
second orchestrator is running. Slowest probe write at the cutover, in ms, median (range), on tmpfs
on a busy machine:

| Cutover | No fault (10 moves) | Orchestrator killed (4 moves) |
|---|---|---|
| Source decides | 5.3 (3.5-9.8) | 5.0 (4.7-5.3) |
| Conventional | 17.6 (12.4-24.2) | 2,875 (2,623-3,343) |
| Source decides, at `2e37f65` | 4.6 (3.4-5.4) | 8.5 (6.2-10.4) |
| Conventional, at `2e37f65` | 8.7 (5.5-12.9) | 1,373 (332-3,322) |

The later rows had 8 cores to themselves. Their last column is the guard's measure, which follows a
refused write through its retries: the earlier measure became infinite once a pause outlasted the
app server's own retries.

## What is in the pause

Three commits in series: prepare, handoff, activation. From the first version on, the last changes
share the prepare's group commit, a reservation is not extended for bytes alone unless a byte budget
exists, and the target loads the manifest before the freeze. These were not measured separately.
Freeze to activation takes 2-3 ms, which is the floor for three round trips with syncs.

The long pauses during a drain were not cutovers. Listing every request above 20 ms by time and server
showed that reads were slow too, on one server at a time, once at the start of its first bulk work:

| Guess | Result |
|---|---|
| Garbage collection | Wrong. The one full collection seen took 6 ms. |
| Starting eight workers on the event loop | Right in part: 3-15 ms each on a busy machine. After moving it to a thread, stalls of 39-58 ms remained. |
| Growth of the descriptor table | Right. In a process with threads, the kernel waits for an RCU grace period at each doubling. `dup` took 27-28 ms at descriptors 256 and 512, and under 1 ms after one `dup2` to descriptor 4095 at start. |

A 2 GB tenant at 1,000 writes/s paused for up to 100 ms (median 53), while freeze to activation took
5 ms. Its first write on the target waited for the index of a table with many rows. The source now
names its large, recently used tables, and the target indexes them before the freeze. The slowest
write at the cutover fell to 9.8 ms (median 8.4), although one write shortly before or after one of the
three cutovers took 57 ms, for the reason in [A hot tenant](#a-hot-tenant).

## The guard's noise floor

The guard takes the slowest of about 250 writes. `benchmarks.write_pause` now measures the same window
without a move. The p50 over windows in ms, median (range) of 3 runs:

| Setup | Without a move | With a move | At the cutover |
|---|---|---|---|
| ext4 | 7.2 (7.2-7.2) | 9.6 (8.7-10.8) | 5.5 (4.2-6.1) |
| tmpfs | 6.6 (5.8-6.8) | 8.9 (8.7-9.1) | 4.0 (3.4-4.8) |
| tmpfs, `--sample-interval-seconds 999` | 3.2 (3.0-3.4) | 6.9 (6.7-7.6) | 3.7 (3.5-4.4) |

Half of the floor is the checker's own file counter. Timestamps at each hop showed that the slowest
write is rarely at the cutover. It mostly waits 3-5 ms in one process, which can be the probe, while
using 0.1 ms of CPU. That is about one scheduler tick; this VM's kernel packs tasks onto few vCPUs.
The target of p50 ≤ 5 ms is therefore missed, and is below the floor.

None of the changes below improved this figure. `400d067` had 7.9 ms (7.4-8.4) in runs that alternated
with the first row. Pacing changed between the two as well, and three shorter runs of the new commit
had 7.1-9.6 ms, so it is not known whether the difference is real. A `timerfd` in the probe cut its
median send delay from 0.8 to 0.2 ms and left the floor at 6.6 ms, so the probe was not changed.

A later attempt to find that difference had only a busy machine (load average 65 to 145, tmpfs). Five
runs of each version in random order; the p50 over 10 moves in ms, median (range):

| Version | Without a move | With a move |
|---|---|---|
| `400d067` | 8.5 (7.9-19.4) | 10.4 (6.7-18.6) |
| `2e37f65` | 11.0 (7.4-33.8) | 11.5 (7.4-19.1) |
| `2e37f65` with the earlier worker priority | 11.7 (9.2-16.4) | 14.4 (10.0-18.7) |
| `5fb3204` | 13.7 (9.5-22.4) | 12.4 (10.4-18.7) |

That is inconclusive. In a trace of one such run, more than 300 event loop stalls above 1.7 ms were waits
in the run queue, and no code location caused 5 ms of stalls by computing.

## Work per file on the event loop

A member decoded a copy's whole manifest after each flush and import, and cached it. The manifest is
now sorted into blocks of about √n entries, and a request decodes one block and caches nothing of it.
Hashed pages would need no header, but tenants choose table names, and so could overflow one page.

| | Whole manifest | Blocks |
|---|---|---|
| First lookup among 5,000 or 500,000 tables | 1.0 ms, 349 ms | 0.03 ms, 0.4 ms |
| Encoding them, in a worker | 0.2 ms, 35 ms | 1.0 ms, 327 ms |
| Slowest write while moving 200,000 files, tmpfs | 123 ms (116-124) | 20 ms (17-22) |
| RSS after traffic to 4,000 tenants with 5 million files | 100 MiB | 60 MiB |

One step still grows with the file count: the source's member sends the encoded manifest when a round
of copying starts, which takes 7 ms of its CPU for 200,000 files.

## A hot tenant

The slow write came 90-300 ms before the cutover, inside the source. The first guess was the
checkpoint, which did block the event loop for 12-20 ms. It is now encoded and written back in chunks
of 2-3 ms, which also cut the slowest concurrent commit from 2.6 to 0.7 ms in a separate test. But writes
of 33-49 ms remained, even on tmpfs.

The cause was the move's flush of its backlog. It released the changes from memory, and the next
insert waited until the flushed records had been indexed. The member now extends the index first,
while the changes still answer for those rows. Alone, that took the longest pause of 8 moves on tmpfs
from 35 to 14 ms, and the slowest write of the run from 62 to 14 ms (one run each).

Three smaller changes were not timed end to end:

- The source chose the tables that the target indexes by their cached size, and so missed one that the
  move's own flush had made large.
- A write takes about eight loop iterations, and waited in each for a 0.7 ms step of any index scan.
  Steps are now a quarter of that size.
- The WAL kept a tuple for each frame, which made young collections take 4-10 ms.

A read of a row that compaction has just moved still discards the table's index, and inserts then wait.

## Two cores

Workers already ran at niceness 5, which did little. With scheduler autogroups, niceness ranks only the
processes of one session, and each member and app server has its own. A worker now starts a session
and sets that group's niceness to 10. Longest pause of `benchmarks.drain_pause` under `taskset` on two
cores and tmpfs, in ms, median (range) of 3 runs. The variants ran at once on separate cores.

| Variant, with the whole VM busy | 8 tenants, one member | 4 tenants, three members |
|---|---|---|
| Niceness 5 in the member's group | 1,144 (776-1,508) | 1,790 (1,745-2,207) |
| The same, with 0.3 ms time slices for servers | 1,656 (1,580-1,657) | 2,420 (2,208-2,559) |
| `SCHED_IDLE` in the member's group | 233 (111-832) | |
| Own group at niceness 10 | 718 (156-1,270) | |
| The same, with short slices | 670 (252-862) | 80 (79-102) |

| Variant, with the VM half idle | 4 tenants, one member | 4 tenants, three members |
|---|---|---|
| Own group at niceness 10 (chosen) | 14 (14-19) | 42 (34-45) |
| Plus `SCHED_BATCH` | 23 (15-27) | 48 (35-79) |
| Plus `SCHED_IDLE` | 15 (10-16) | 33 (29-35) |

`SCHED_IDLE` is slightly better, but where there are no autogroups it leaves a worker 0.3% of a busy
core, and writes wait for flushes. Short slices were expected to win, and lost under overload. These
variants are in `experiments/worker_scheduling`. The cost of the priority is a drain that takes up to
about 30% longer on two cores. I/O priorities were not tried again: they had gained nothing in the
roofline measurements.

The probes offer 200 writes/s for each moving tenant on the same two cores, and up to half of a long
pause passes before the probe has sent the write.

## Separate machines

With three members on 2-vCPU VMs, TLS and a round trip of 3 ms, the median pause was 103 ms (5 moves),
although the source measured only 36 ms from freeze to activation.

`experiments/separate_machines.py` emulates such machines on one host and gave a median of 49 ms. It
could not compare two versions, because other work on the host changed the median of one version from
54 to 86 ms. `experiments/pause_trace` times each step in real processes, and its counts showed the
first cause: 145 activation commits for 54 moves.

`python -m experiments.pause_round_trips` runs the real code in virtual time, with a round trip of 3-5 ms
and syncs of 0-3 ms. An ordinary write takes 13 ms. The slowest write of each of 100 moves, in ms:

| Change | p50 | p99 |
|---|---|---|
| None | 48.5 | 56.1 |
| A: a redirected request waits for the running activation instead of committing its own | 40.8 | 49.5 |
| B: replies name the move's target, so that routers connect and probe before the redirect | 50.8 | 55.9 |
| C: the freeze starts right after a group commit | 48.8 | 55.4 |
| A and B | 38.8 | 43.8 |
| A, B and C (chosen) | 37.7 | 43.2 |

B alone loses, because more requests then arrive during the activation. Its main gain, the TCP and TLS
handshakes, does not exist in virtual time.

The traces of nine real machines at `e3b6772`, one run of 120 s each; p50 and p99 in ms:

| Step | 2 vCPUs | 4 vCPUs |
|---|---|---|
| One member's sync | 1.7, 12 | 1.4, 7.9 |
| Freeze and prepare: a round trip and a commit | 14, 41 | 12, 41 |
| Handoff: a commit | 11, 36 | 8.8, 22 |
| Activation: a round trip and a commit | 13, 43 | 11, 37 |
| Loading a table | 0.1, 1.7 | 0.1, 2.1 |
| Any write, at the app server | 18, 108 | 14, 43 |
| Write pause: p50 and longest, of 19 and 37 moves | 68, 138 | 51, 384 |

So the pause is now three replicated commits, two round trips and the write itself, and p99 ≤ 50 ms is
missed on this network. [cutover-commits.md](cutover-commits.md) has the changes that followed.

The traces also explain the slowest requests:

- A busy 2-vCPU VM stood still for 12-20 ms, always at the same phase of a 100 ms period. That happened
  1,500 times, and hardly ever with 4 vCPUs, so it is probably the host's CPU quota.
- One server without a move had a median commit of up to 220 ms for 16 s, while another primary on its
  machine stayed below 15 ms. No sync exceeded 41 ms. The likely cause is other servers' transfers,
  queued in the tunnel between two machines.
- A discarded import was deleted on the member's event loop, which stalled for up to 335 ms. Its summary
  counted no files yet, so the job looked small. Its reservation now decides.

### A wrong guess: wake-up latency

A replicated commit wakes about seven processes. `experiments/wakeup_latency.py` passes a message through
four, on two cores with four CPU-bound workers. 300 messages each, on a busy VM:

| Workers | p90, ms |
|---|---|
| None | 1.0 |
| Niceness 0 | 3.1 |
| Own group at niceness 10 (current) | 4.8 |
| Plus a time slice of 10 ms | 5.2 |
| Plus `SCHED_IDLE` | 5.5 |
| Plus both | 0.9 |

The last row suggested a large gain. On the 2-vCPU machines it gave a median pause of 83 ms against 68,
and 1.6 moves a second against 2.0 (one run, on VMs that were about 20% slower). It is
`idle_long_slice` in `experiments/worker_scheduling`.

## Durable writes per second

`benchmarks.data_path`, 256 closed-loop clients in 4 processes, 3 runs of 3 s. Each row adds one change.

| Version | Writes/s |
|---|---|
| `baseline` | 12,495 (11,710-15,735) |
| WAL sync by kernel AIO instead of a thread | 14,042 (13,526-14,554) |
| No task for a write that need not wait | 16,247 (15,109-18,428) |
| One `writev` for the replies of a loop iteration | 15,668 (15,074-17,210) |
| Young-generation GC threshold 10,000 | 15,055 (14,407-18,687) |

The last two gained nothing measurable, although a profile on a busy machine had charged 12% to sends
and 8% to collections. The clients were part of the limit: the same 256 in 8 processes, after small
savings in applying a record, gave 19,325 (17,807-20,844). `io_uring` instead of AIO then gave 18,090
(16,516-19,664), so AIO stayed. It also avoids the polling kernel thread that the library starts for
`io_uring` by default. What remains is flat: no line of Python has more than 3% of the profile.

A second round counted instructions with `valgrind`, because timings varied by 25% between runs. The
count covers the RPC server and the engine, with 128 writes in each group commit and no WAL.

| Version | Instructions per write |
|---|---|
| Before | 138,300 |
| One callback for a group commit, instead of a closure for each write | 132,600 |
| Fewer calls in applying a row write | 127,200 |
| Measuring a row without building its record | 120,100 |
| Cached validation of names | 117,700 |
| Rejected: encoding and hashing an RPC frame as one buffer | 1,400 more |

A third round counted the same way, with half of the writes inserts:

| Version | Instructions per write |
|---|---|
| Before | 114,400 |
| No capacity check for an insert unless it creates a table or a byte budget exists | 109,700 |
| No `ensure_future` for a handler that returns a future | 107,700 |

On a busy machine, the primary's CPU time per write fell from 45 µs (41-47) at `2e37f65` to 40 (39-45) at
`5fb3204`, and from 49 (47-52) to 44 (41-48) with three members. It was lower in each of the ten pairs of
runs. Other work on the machine limited both versions to at most 15,400 writes/s.

A standby also applied each entry before it wrote the next. Applying it during that sync raised three
members from 16,850 to 17,390 writes/s, and won each of three pairs.

End to end, the second round's gain is within the noise: 20,750 (14,650-21,370) before and 19,170 (18,720-24,020) after
with one member, and 15,660 (14,060-18,720) and 18,160 (16,240-18,610) with three. The same code takes 14 µs
for a write in that isolated loop and 39-50 µs in the server, where the hottest lines allocate or wake a
client, so cache misses and scheduling probably matter more than instructions. On a busy machine,
twice the clients and huge pages changed nothing, and pinning the primary to one core gave 27,300
(22,600-31,600) against 24,700 (23,900-25,800). The interpreter was built without profile-guided
optimization.
