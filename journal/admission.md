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
| One commit per change, optimistic | 101 (22.5) | 722 (15.1) | 852 (13.1) | 863 (12.9) |
| One batch at a time | 485 (0) | 2,119 (0.06) | 1,579 (0.07) | 2,206 (0.02) |
| Concurrent batches, merged by shared keys | 485 (0) | 2,226 (0.05) | 1,563 (0.10) | 3,335 (0.03) |
| The same, reading placements before locking | 515 (0) | 2,242 (0.04) | 1,859 (0.09) | 3,820 (0.04) |
| The same, handoff and publish in one transaction | 545 (0) | 2,298 (0.06) | 1,942 (0.09) | 3,591 (0.04) |
| Both (shipped) | 582 (0) | 2,627 (0.06) | 2,224 (0.10) | 4,325 (0.03) |

Batching by key was chosen before this experiment, on the guess that large batches from two
orchestrators would nearly always conflict and starve one of them. That guess was wrong: a single
batch is as good up to 100 servers. Batching by key gains only on a large fleet (1.5 times).

With real etcd on a machine with a load average of 27, a move took 0.4 to 0.7 commits and about
6 ms of orchestrator CPU, so CPU limits the rate long before round trips do. Merging the handoff
and publish transactions could not be told from noise there (290 and 189 moves/s before, 261 and 77
after).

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
