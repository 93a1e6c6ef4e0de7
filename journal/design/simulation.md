# Deterministic simulation

## Problem

A real cluster takes seconds to start and cannot repeat an interleaving. The exhaustive models of
the handoff and of replication check the rules, not the code.

## Choice

Writing every protocol as a state machine that returns its effects would make a simulator trivial,
but would also turn each sequential procedure into a table of states. It was not built. The product
is ordinary asyncio code, and the simulation replaces the event loop instead. A simulated process is
the set of callbacks that share a context variable, so pausing one defers them and killing one drops
them. A schedule costs about 0.8 core-seconds.

Two things had to be taken from the interpreter. Futures hash by creation order, because asyncio
iterates over sets of them. The garbage collector is off during a run, because it would run the
`finally` blocks of a killed process at arbitrary times.

A move takes about 30 virtual milliseconds, so faults at random times rarely hit one. Faults also
begin at failpoints, and clients send a burst after each operation starts.

## What it found

| Finding | Frequency |
|---|---|
| An orchestrator exited when the catalog restarted; a drain stayed `running` forever | 35 of the first 64 schedules |
| After an empty catalog, an existing tenant was reported as not found | 2 in 1,500 |
| Catalog recovery started over every 4 s, forever | 3 in 1,500 |
| A server was `drained` in the catalog without a seal | 1 in 1,500 |
| The directory of an empty tenant was missing after a power loss; the same after a full disk | 2 in 600; 1 in 1,500 |
| A server stopped committing while both standbys caught up with a growing import | 1 in 2,000 |
| A delayed command applied a decision that an old catalog had lost | 2 in several thousand |
| An orchestrator with a lagging watch ran moves that a recovery had removed | 2 in several thousand |
| Lost writes after the catalog and a member lost their disks together; see failover.md | 2 in 10,000 |
| The same with the member's disk lost first | 1 in 100,000 |
| A tenant with writes was reported as not found, after an old catalog lost the end of its creation | 1 in about 10,000 with a lost catalog |
| The same, after a stopped server was added again to a catalog that had been rebuilt without it | 1 in several thousand |
| A member lost power between erasing its directory and storing its new incarnation, and an old catalog then waited for the previous one | 1 in 100,000 |
| A standby was reported as healthy before it had applied the entry that named an import's files | 1 in 100,000 |
| A corrupt manifest stayed marked after the move had rewritten it. Its repair then asked the only other member for an LSN that it lacked, and the server stopped committing | 1 in about 3,000 with disk faults |
| After two rollbacks the catalog and the primary had different `in_sync` sets under one version, forever | 1 in about 4,000 with disk faults |

One of about 170,000 later schedules left a prepared copy of a deleted tenant, after its source was rebuilt
and the catalog was emptied. Recovery keeps a copy unless it has proof that it is obsolete. The source's
`erasable_incarnation` may be such a proof; that has not been tried.

## Mistakes in the simulation itself

- The WAL was scaled down to 256 KiB but the change batch was not, so a move failed on a record
  limit that the product cannot reach.
- Nothing remembers a server that is reimaged at the moment the catalog is wiped, so the simulated
  operator registers it again, as the runbook says. The first version of that registered every
  server, which would have hidden a failure to return unaided.
- With two members, it corrupted a file on one and then emptied the other, which destroys both
  copies. A member with undetected damage looks in sync. Those schedules showed that the server then
  commits nothing, because the returning member can never hold every file. With three members the
  third copy survived the same two faults, except in 1 of 100,000 schedules: that member was down, and
  on its return a snapshot replaced the log that held its latest changes. For a while the second fault waited for the
  repair, which hid the bug. failover.md has the fix, and the schedules again include the case.

## A schedule

A region has a catalog, two orchestrators, two app servers (one without the route feed), and three
servers of one to three members. For 12 virtual seconds, clients read and write. An operator starts,
pauses and cancels moves, drains, rebuilds and rebalances, changes limits and pins, and deletes and
recreates a tenant. Faults overlap, and begin both at random times and at failpoints.

| Part | Faults |
|---|---|
| Process | Kill, pause, power loss of one machine or all, clock jump |
| Network | Loss, delay of up to 10 s, duplication, reordering, two-way and one-way partitions |
| Disk | Unsynced writes dropped or torn; slow, full, old or empty disk; corrupt file |

A schedule may lose the catalog's disk together with one member's disk of each replicated server. It
loses a second member's disk once the first is in sync again, even with an undetected corrupt file,
unless those two are the server's only members.

| When | Check |
|---|---|
| Each client reply | No lost write, stale read, reused LSN, applied refusal, or row of a deleted tenant |
| Each ledger record | At most one active copy of a tenant; both move limits |
| Each created inode | The file budget |
| Always | No unexpected exception in any process |
| Within 180 s after the faults stop | Every move has ended. Every operation has ended or says why it is blocked. No reservation remains, each disk holds exactly the catalog's copies, and every row is read back. |

With `--schedule rollbacks`, each server has one member, and one disk returns to a snapshot from the
middle of a move. An operator follows the [runbook](../../docs/runbooks.md#old-disk-or-restored-backup). Only
what that disk alone held may be lost, no superseded copy may serve after its route was replaced, no
copy may be deleted without a confirmed successor, and no other server may be quarantined.
