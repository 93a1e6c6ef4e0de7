# Admission and catalog transactions

## Problem

Admission must check and reserve both servers' ledgers atomically. A drain makes its source's ledger
a hot key: with 16 slots, every admission and every release writes it. At 4 ms per commit, one
commit per change allows about 125 moves/s from a server, and the target is 4,000 tenants in 20 s.
Two orchestrators also write the same targets' ledgers.

## Batching

`python -m experiments.admission_batching` runs the real transaction functions on a memory store in
virtual time: 4 ms per commit, 2 ms per read, 10 ms of server work per move, two orchestrators,
random targets. It models round trips and conflicts, not CPU. Moves/s, and conflicts per move:

| Design | 1 source, 8 targets | 10 and 10 | 10 and 90 | 10 and 990 |
|---|---|---|---|---|
| One commit per change, optimistic | 149 (20.0) | 982 (14.4) | 1,118 (12.4) | 1,147 (12.1) |
| One batch at a time | 485 (0) | 2,412 (0.06) | 1,817 (0.10) | 2,287 (0.03) |
| Concurrent batches, merged by shared keys | 485 (0) | 2,345 (0.07) | 1,882 (0.11) | 3,504 (0.04) |
| The same, reading placements before locking | 515 (0) | 2,487 (0.07) | 2,096 (0.10) | 3,938 (0.03) |
| The same, handoff and publish in one transaction | 545 (0) | 2,599 (0.07) | 2,362 (0.11) | 4,324 (0.03) |
| Both | 582 (0) | 2,906 (0.07) | 2,582 (0.10) | 4,567 (0.02) |

All rows retry a conflict from the mirror when the watch has already delivered the other commit.
Always reading first gave 582, 2,627, 2,224 and 4,325 in the last row.

Batching by key was chosen before this experiment, on the guess that large batches from two
orchestrators would nearly always conflict and starve one of them. That guess was wrong: a single
batch is as good up to 100 servers. Batching by key gains only on a large fleet (1.5 times).

With real etcd, CPU limits the rate long before round trips do. On a machine with a load average of
27 to 80, single changes could not be told from noise: merging two transactions gave 290 and 189
moves/s before, and 261 and 77 after. On an idle one, `python -m benchmarks.scale.orchestrators` was
run alternately on two commits, three times each (median and range):

| | `95f697e` | `fa8c3bc` |
|---|---|---|
| Moves/s, 1 orchestrator | 355 (318-395) | 465 (460-476) |
| Moves/s, 2 orchestrators | 340 (177-344) | 373 (365-426) |
| Moves/s, 4 orchestrators | 582 (523-604) | 587 (571-649) |
| Tenants created per second | 6,355 (5,973-7,099) | 13,596 (13,372-13,789) |

The later commit has the early read, the merged transaction, one command per creation batch, and
unrelated changes. Two orchestrators were slower than one, at twice the CPU per move. The likely
cause is conflicts: that round's tenants go mostly to the ten servers that the previous round
emptied, so both write the same ledgers. One owner per ledger would remove them.

## One owner, and group commit

The model above has a flaw: it lets a source's owner admit its moves. In reality one orchestrator
schedules the whole region, so admissions and releases of a source came from two processes. It also
omits CPU, and a commit costs a gRPC call, a Raft entry, and a watch message in every orchestrator.

Each row adds one change. One drain of 6,000 tenants from 10 of 100 servers, with 4 orchestrators and
TLS. The load average was 43 to 60, so the counts are reliable and the times are not.

| Change | Commits | Conflicts | Orchestrator ms per move | etcd ms per move | Moves/s |
|---|---|---|---|---|---|
| Moves divided by source | 3,765 | 2,159 | 7.7 | 6.5 | 363 |
| The scheduler runs all moves | 2,337 | 822 | 6.2 | 4.0 | 294 |
| It reads a plan's uncached placements in bulk | 2,758 | 873 | 9.3 | 5.4 | 213 |
| Two commits at a time, of any 500 keys; it also writes the usage reports | 704 | 305 | 5.1 | 2.5 | 306 |
| It reads the cached placements again too | 690 | 4 | 4.1 | 2.0 | 468 |

The first change alone was slower, because one core then did the work of four. The second gained
nothing, and the last shows why: a placement that was cached while another orchestrator finished its
creation was stale, and made a whole batch conflict. Batching by key remains in the experiment. A batch
that conflicts twice is halved, so that one contended key cannot starve the rest.

A drain of one server is limited by its 16 slots and the commits that each move waits for. Queueing
the next admission behind a release, before that has committed, cut the commits for 4,000 tenants from
1,799 and 2,004 to 1,471 and 1,887. The times could not be told from noise.

While other orchestrators created tenants in bulk, the owner's usage reports conflicted with them: 5,890
conflicts in 4,158 commits while 1.5 million tenants were created on 100 servers. The owner now skips a
report while workflows keep recording their own.

The price is that a region's move rate no longer grows with its orchestrators. The owner's profile is
flat: socket writes 12%, the committer 10%, the event loop 7%, the planner's table of moved rates 7%
and gRPC 5%. fleet-scale.md has the later cuts. Sending one command for several moves was not built.

## Unknown outcomes

A commit whose reply is lost may have been applied. Making each function recognize its own effect
fails for admission: another orchestrator can roll the move back before the retry, which then
admits it again. Instead each commit compares and writes a marker key with a fresh value. The same
commit is resent until it succeeds or conflicts, and after a conflict the marker says who won. That
costs one key per commit, and no caller has to be idempotent.

## Counting a copy once

A report that includes a newly active copy can arrive while the ledger still reserves it. Reports
therefore name their recent activations. The first version named the last 32. Seeding 4,000 tenants
on a server with `max_tenants = 4000` then failed with "4040 used or reserved", because two batches
of 60 creations were open. A longer list would have grown every heartbeat. Now each command carries
the ledger version up to which everything is released, and the server names only later activations.

## The records

Each value is the JSON array `[format_version, record]`.

| Key | Contents |
|---|---|
| `fleet/region/state` | The catalog's identity; why moves are paused or a recovery is running |
| `fleet/server/NAME` | State, labels, limits, members, incarnation, primary and in-sync set |
| `fleet/ledger/NAME` | Last reported usage, reservations, move slots in use, and a version |
| `fleet/move/ID`, `fleet/creation/ID`, `fleet/deletion/ID` | Open workflows |
| `fleet/lease/ORCHESTRATOR` | Liveness, and the servers that the orchestrator cannot reach |
| `placement/TENANT` | Server, epoch, last epoch issued, open workflow, pin and selector. It stays after a deletion, so an epoch is never reused |
| `tenant/SERVER/TENANT` | Index of tenants by server |
| `history/move/...` | Finished moves with their timelines, newest first |

An orchestrator keeps `fleet/` in memory and reads the rest on demand, so its memory and start-up
time do not depend on the tenant count. Finished moves are kept for 30 days, up to about 100,000
(`--history-max-age-seconds`, `--history-max-count`).

A creation runs where it was requested. To create tenants fastest, send each server's tenants to one
orchestrator, and use all orchestrators.
