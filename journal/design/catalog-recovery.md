# Catalog recovery

## Problem

The catalog can restart with an old or empty disk. It would then issue an epoch twice, call an
existing tenant absent, or report a refilled server as `drained`, which means safe to erase.

## Detection

Two options were rejected on paper:

- The store's revision. After a restore, other writes soon pass the revision that an absent server
  remembers, which hides the loss.
- The revision of the server's own keys. Only a primary can answer for a server, so promotions must
  write those keys before the server is confirmed. That hides the loss too.

Each ledger therefore has a counter of decisions. Promotions and usage reports leave it alone.
Commands carry it, and a server stores it with the record that the command causes.

## Rebuild

The rebuild resolves no move itself. It fences the servers, aborts their exports, and writes
ordinary move records with a requested abort. The saga then asks the source for the outcome, as
after any cancellation. One attempt ID in the region record fences every write of the rebuild, and
new evidence clears it, so a paused or outdated attempt is harmless.

`catalog restore` merges instead of replacing. A replacing restore would need a consistent snapshot
and a stopped region, and would still have to be followed by a rebuild.

## What tests and the simulation found

- An empty catalog finished its rebuild while one server was partitioned, and answered
  `tenant_not_found` for that server's tenants. The first design had accepted this. Members now
  persist the region's server count. A directed test then showed the remaining gap: a server added
  less than one heartbeat before the loss. A new server is now confirmed only after its peers have
  stored the count, or after a heartbeat timeout. A server list would also name the missing server,
  but would be sent with every heartbeat.
- A catalog from before a rebuild took over the new incarnation but kept the old ledger. The
  server's empty disks then looked like data loss, no member was promoted, and the rebuild waited
  forever.
- Taking over the new incarnation also dropped the `rebuilding` state, so the restored operation
  waited forever for its conversion.
- An old catalog showed a refilled server that was down as `drained`. That state is now shown only
  after confirmation.
- A drained server that was reimaged stayed `drained` without a seal. It is now sealed again.
- Merging 1.5 million synthetic copies in one call took 10 s of CPU on a busy machine, and 542 MiB.
  That outlasts a lease, so orchestrators could have superseded each other's attempts forever.
  Inventories are now merged as they arrive.

## Not covered

A loss that no server has acted on cannot be detected: for example an operation submitted, or a
cordon set, less than one heartbeat before the disk's state was lost.

## Confirmation must also fence

Confirmation was first a read of the server's version. Two of several thousand random schedules left an
import that no reservation covered. A `StartImport` was still on its way to a paused server when the
catalog came back from an older disk. The server truthfully confirmed the old records, and then
applied the command. Confirmation now commits a record after which the server refuses the commands
of every other catalog boot. `tests/simulation/test_undetected_catalog_loss.py` has that schedule.

## The mirror is not a snapshot

Reads update the mirror ahead of the watch. An orchestrator whose watch lagged read that a recovery
had ended, while it still held the open moves from before. It ran them under the new identity, and
tenants were handed off without the catalog's knowledge. Two of several thousand schedules did that.
A workflow now starts only after the watch has passed the region record.

## What `audit` reports

| Kind | Meaning |
|---|---|
| `unreachable` | The server did not answer |
| `missing_copy` | A route leads to no active copy |
| `unexpected_copy` | A copy has no route or workflow. A rebuild keeps such a copy unless it can prove it obsolete |
| `orphan_on_disk`, `missing_on_disk`, `disk_problem`, `over_budget` | A member's disk differs from its ledger or exceeds its budget |
| `leaked_reservation`, `leaked_workflow`, `leaked_export` | A finished workflow still holds something |
| `wrong_index_entry`, `wrong_tenant_count` | Catalog records contradict each other |
| `not_sealed` | A `drained` server would accept a copy |

## What `declare-lost` does with each tenant

| Tenant | Outcome |
|---|---|
| Moving to the lost server, not handed off | Stays on its source; nothing is lost |
| Handed off to it, and the source still has its copy | That copy gets a new epoch; writes since the handoff are lost |
| Moving from it, and the target is active | Stays on its target; nothing is lost |
| Moving from it, and the target is prepared | That copy gets a new epoch; writes that had not reached it are lost |
| Any other tenant on it | Deleted |
