# Staged moves

## Problem

A prototype converted 1.0 tenant/s by copying all tenants onto an empty server before the first cutover. The product filled a busy server
at 0.29/s. Its protocol could not do the same: an import held an inbound slot until its activation, and a server has 8 of those. Raising
the limit would have dropped the promise that protects the target's tenants.

## Decision: runs

A move keeps its epoch and its placement, and consists of numbered runs. A run holds both slots. It ends with the handoff, an abort, or a staged copy.

| Option | Why not |
|---|---|
| A paused move | It keeps its slots, sessions and replication slot, and a task polls on both the source and the orchestrator. |
| A staged copy as an object of its own, which a later move consumes | It needs a second workflow, with its own rules for cancellation, lost servers and catalog recovery. A blocked move could not become one. |
| A new epoch for each resumption | The epoch names the import's database and directory, and its floor deletes it. Each resumption would rename the copy. |
| A role `staged` for the copy | About 20 checks of "is an import" would have needed the new role, and a missed one deletes or leaks data. With a flag, a missed check treats the copy as an ordinary import. |

The source ends the run first, then the target, and one transaction releases both slots. A transaction for each server would free the
source's slot one round trip earlier, and add a catalog state in which only one side is staged. That state is unsafe to trust: a source
with an old disk can repeat the run, and only the target's record makes its prepare impossible.

## What thousands of staged moves cost

The first design kept each staged import in the target's list of reservations. Every admission, usage report and release rewrites that record.

| Capacity record with 4,000 staged imports | Size | Encode, decode and sum |
|---|---|---|
| Listed | 289,802 bytes | 3.6 ms |
| Totals only | 65 bytes | 0.007 ms |

So the record has only totals, each move has a flag that says whether it is counted in them, and `audit` recomputes them.
The end of an incarnation resets the totals, so the flag counts only in the move's own incarnation. A first version asked whether
the total was above zero, which would have subtracted an old move from the next incarnation's imports.

In the simulation, with one member for each server, 60 idle seconds caused 1,156 requests without staged moves and 1,158 with 800.
Staging a move took 6.6 ms of CPU time for the first 200 and 8.1 ms for the last 200, the stand-in's growing checkpoints included.
After the loss of the catalog, all 800 had rolled back within 5.6 virtual seconds. A move's record has 359 bytes in each orchestrator's memory.

Four places would have grown with the staged moves, and no longer do:

- A restarted source asked the target about each open move, and held the tenant if the target was down. A staged move and a stage-only run
  cannot have handed off, so nothing is asked. Otherwise one dead target would have stopped thousands of tenants.
- The repair of a server stayed open, with an inventory every 2 s, while the server had any import.
- A recovery gave each import a slot, so the catalog would have shown 800 of 8 slots in use.
- A mass cancellation sent all its commands at once. They now queue, 8 for each server.

## A restart keeps the import

A restarted PostgreSQL source cannot tell whether its disk lacks a handoff whose token is in transit. It used to delete the import to void that token.
Now it voids only the prepare: `RevokePrepare` carries the new generation, the target refuses earlier generations from then on, and each
prepare has a position that starts with its generation, so no old token matches a new prepare. If the target has a prepare of the same or a later
generation, the disk is older than that, and the import is deleted as before.

Ending the run instead would have reused the run numbers, but a cutover would then need the control plane after every agent restart.

The revocation used to look like the target's fault: the orchestrator's next `StartImport` failed with "not above epoch_floor", and the planner
avoided that target. That refusal now has no cause.

## The checks before a freeze

Cutovers of one server run one at a time, from the last rounds to the handoff. The checks of standbys, gateways and roles ran inside that section. In a rebuild of
8 tenants on three saturated cores they took a median of 120 ms, of which 113 ms were the first analysis of the tenant's access. That analysis now precedes the section,
and the checks inside it only look for changes. In a run at a higher load, 368 ms ran before the section and 55 ms inside it. The effect on a rebuild's time was not measured.

## Two mistakes that only whole campaigns found

- A prepare's position was the generation shifted by 32 bits. A rebuilt server's generations start at 10^10, so the position overflowed, and no tenant could leave such a server.
- The target compared all its reservations with its free disk space. Staged copies are on the disk already, so staging stopped at 44% of the disk.

## Checks

- `tests/model/staging.py` searches all interleavings of two runs, up to 32,841 states for a schedule, and catches each of 11 mutations.
- An ordinary stand-in move sends the same requests and commits the same records as before. Stand-in campaigns do not stage.
- Every random schedule of the simulation has a variant with staged and blocked moves. 610 schedules of four kinds, with 5,136 staged runs, found no violation.
- The first mutation test of `ExportStarted` passed although the rule was removed. A repeated stage-only run stages itself again within milliseconds,
  so the final state is the same. The test now requires that a delayed command commits nothing.
