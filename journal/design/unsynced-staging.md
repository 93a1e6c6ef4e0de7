# A staged server is made durable once

## The problem

A tenant has 4,800 files, and a checkpoint syncs them one at a time, on each instance. In a prototype, making 16 imports durable took 32 to 85 s that way,
and 0.2 to 3.1 s with `fsync = off` and one `syncfs`. But a power loss with `fsync` off can corrupt any file of the server, the agents' ledger included,
and PostgreSQL may then start without an error.

## The rule

**An instance may erase its data only in an open phase, and the server gets nothing irreplaceable while any instance is in one.**

| Step | Stored in | Effect |
|---|---|---|
| 1. `unsyncing` | The catalog | Only staged moves are admitted, and the server is chosen as no witness. |
| 2. `UnsyncedEntered` | The ledger, with `fsync` on | It refuses prepares, creations, adoptions, witnessed deletions and the seal. The deletions that it knows are then stored on other servers. |
| 3. `recorded` | Each instance's `sync-phase.json` | The instance has read step 2 from its own replica. |
| 4. `unsynced` | The same | The instance has seen step 3 on every peer. Only then does it turn `fsync` off. |
| 5. `syncing`, `SyncStarted` | The catalog, the ledger | No instance takes step 3 any more. The primary runs a checkpoint. |
| 6. `synced` | Each instance | It has run a restartpoint, turned `fsync` on in every process, and called `syncfs`. |
| 7. `durable` | Each instance, after all have taken step 6 | The phase is closed. |
| 8. `SyncFinished`, `durable` | The ledger, the catalog | Cutovers begin. |

The phases of steps 3, 4 and 6 are open. An instance that restarts in one seals itself, and asks its peers to seal. A peer does so if it is in an open phase, or empty.

- If all are sealed and one had `fsync` off, all erase their data. The new server reports that, and the catalog starts the next incarnation, which fences every old command and replaces the epoch floors.
- If all are sealed and none had `fsync` off, they close their phases and start.
- If a peer cannot seal, the sealed disk may be an old one. It closes its phase, and is first erased if it had `fsync` off.

A [later entry](moves-on-a-quorum.md#staging) covers an absent instance.

Each incarnation has one such period, so the phases only advance, and no request needs a revision.

## Details that the rule depends on

- **The setting is outside the data directory.** `ALTER SYSTEM` would give `fsync = off` to every clone and base backup. The supervisor writes an included file, and resets it at each start.
- **A reload is no barrier.** A backend applies it only between statements, and would meanwhile mark WAL as flushed without syncing it. Before `syncfs`, the supervisor waits until it has seen each process idle in its main loop, or gone. A restart would do the same, but costs a failover.
- **The checkpoint comes first.** With `fsync` off it discards the queued requests. Otherwise the first checkpoint beside live tenants would still sync every file.
- **`syncfs` uses a descriptor from before step 4,** so it reports each write that has failed since. A failure counts as damage.
- **A new ledger checks the instances.** After `server remove` and `server add`, no ledger knows the state. So the primary's phase is also a setting, and an agent that finds it open without its ledger's record syncs the server before it serves.
- **Roles and settings can be irreplaceable too.** A server that has any keeps `fsync`, unless the campaign's erasing hook has created them, and will again.

## Options

| Option | Why not |
|---|---|
| The orchestrator seals and erases the server | A site's power loss restarts the catalog too, which changes no record until each server has confirmed it. The damaged server never would. |
| Trust the files after a crash of only PostgreSQL | The page cache is intact then, but that needs proof that no disk was remounted or replaced. A repeated conversion costs less than a wrong guess. |
| Restore a base backup from before step 4 | It would keep roles and the ledger, but looks like an old disk to every other rule. |
| Turn `fsync` off on adopted servers | No supervisor runs there. Their Patroni would start a corrupt primary, and a standby would clone it. They stage with `fsync` on. |
| Keep the reservations after an erasure, until each move has rolled back | It needed one more state. A move into an ended incarnation now rolls back by itself. |

## A user's own writes (L23)

The server was checked for users' objects once, before step 3, and a role that someone created afterwards was erased with it. Now each open phase sets `default_transaction_read_only`, which
the agents' sessions override. The check runs again after step 3, once every earlier transaction has ended. A copy's comparison of server defaults must skip that setting, or each staged tenant would get its own.

| Option | Why not |
|---|---|
| Refuse users' logins in `pg_hba.conf` | The agents, Patroni and the operator share one superuser. |
| An event trigger | None fires for roles, databases or `ALTER SYSTEM`. |
| Make commits wait for a standby that does not exist | Clients would hang for the whole staging, and the agents' ledger needs the real standbys. |
| Poll for new roles | It leaves a window, and imports create roles too. |

A superuser can still turn the mode off, as `pg_dumpall`'s script does, and `ALTER SYSTEM` ignores it. Only a separate superuser for the agents and Patroni would close that, so L23 stays open in this form.

## The model

`tests/model/unsynced_staging.py` calls the supervisors' decision functions. Any request that was ever sent can arrive again, each replica of the ledger can lag, and one
instance can return empty or with any disk that it has had. It checks that PostgreSQL never runs on corrupt files, that nothing can erase a tenant, and that steps without a fault
end with a serving or an erased server. Removing any of its 10 rules gives a counterexample. The longest search in the default suite has 21,181 states.

The rule was written first, but the model came after the first implementation, whose tests with real power losses had passed. It found two faults there:

- A restart in `recorded` or `synced` seemed harmless, because those files are intact. But an old disk with such a marker then caught up, tenants included, and stayed sealable. A second old disk, months later, would have erased the server. Now every open phase seals at a restart.
- A replaced instance had data and no marker, so it neither sealed nor showed that the damaged disk was old. The server stayed down. Now each peer that cannot seal keeps the server.

One outage remains, without a loss (O38). If one of three instances is replaced, and the others are damaged before the agent has recorded the state on it (within 2 s of its clone, or
after step 5), only the clone keeps its data. Its promotion waits for an operator, as after any loss of two disks.

## Tests with real power losses

`test_unsynced_state.py` gives each instance ext4 on a loop device, and shuts that file system down without flushing its journal, which discards all unsynced writes.
It does so for the whole site at ten points of the steps above. With the call of `syncfs` removed, the test of a power loss after step 8 fails, because PostgreSQL no longer starts.

The fault harness has the same disks (`--fault power_loss`), and aims faults at five steps of a real campaign (`--staging-step`). With 12 tenants on four servers of three instances,
a power loss of the whole target in each step lost none of 76,188 writes, and neither did a kill of its leading agent or of a standby in each step, with 77,977.
Empty and old disks of the primary and of the catalog, while it copied or synced, lost none of 105,776.
The first run found that no tenant could leave a rebuilt server, because a position overflowed 64 bits.

## Measurements

Two servers of 48 tenants with a spare, from version 15 to 18, each instance on its own 4-core VM, one run each. The VMs of the second run lost up to 28% of their CPU time.

| For each server | `fsync` off | `fsync` on, waiting for the checkpoint |
|---|---|---|
| Staging | 67 s | 83 and 115 s |
| Making it durable | 2 and 4 s | 183 and 217 s |
| Whole rebuild | 320 s | 928 s |

With `fsync` on, the first version waited for the primary's checkpoint of 240,000 files, and then for the standby's. That wait protects nothing, because the WAL is durable.
Now each instance writes its files back with one `sync -f`, and the checkpoint runs beside the cutovers.

For one server of 48 tenants, that step then took 6 s, and the rebuild 209 s, against 122 to 143 s with `fsync` off. The target's p99 ratio was 2.19, which misses the guard,
but its VM lost 25% of its CPU time in that one run. With `fsync` off, the ratio was 1.3 to 1.6.

## What else an empty target could skip

| Work | Decision |
|---|---|
| A checkpoint after each 4,000 imported files | Skipped while the server stages, also with `fsync` on. |
| Pacing | It already applied only while tenants have traffic. |
| Full-page writes | Kept, and not measured. New pages need no image, and index builds and `CREATE DATABASE` log theirs regardless. Turning them on again needs one more barrier, and `pg_rewind` needs them. |
| WAL compression | Kept, and not measured. It serves the standby's network, and its replay limits staging. |
| Autovacuum | Kept. An import's counters are already reset, so that it does not start for the import's own rows. |

## The conversion

`server reinstall` of an empty server with one standby took 8.6 and 8.8 s on four busy cores, and 11 s on the VMs with 240,000 old files.

| Step | Seconds |
|---|---|
| The hook's start | 1.0 |
| `initdb` | 1.5 |
| Patroni's start | 1.0 |
| Its start of PostgreSQL as a standby, and the promotion | 2.1 |
| The standby's Patroni, clone and start | 2.1 |
| The agents' new incarnation | 0.9 |

No step is worth its risk yet. Starting the standby's Patroni early would save 1 s, but only the supervisor may decide that an empty instance is cloned. The old files are already
deleted during these steps. Not waiting for the rest would move that CPU time into the staging, which is CPU-bound, and would count both sets of files against the budget.
