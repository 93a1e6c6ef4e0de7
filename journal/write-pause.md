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
three cutovers took 57 ms, for a reason that was not found.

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
