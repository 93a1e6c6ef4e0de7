# Random identities, and no inferred erasure

## Problem

A catalog can return old or empty, and then issues names, incarnations and epochs again. The recovery compared those numbers, and each
patch left a narrower case:

| Inference | Counterexample |
|---|---|
| The members' count and digest of server names show that no server is absent | An empty server with an absent one's name (recovered-3) |
| `kept_incarnation < N <= erasable_incarnation` shows that a directory is garbage | A restored backup (admin-3), another catalog's incarnation N (sequence-2), a backup without the fields (tools-3) |
| A deletion applies only to the server that executed it | A disk from before the tenant's last move (tools-6) |

## Erasure

| Option | Result |
|---|---|
| A command that names the directory's UUID | Rejected on paper. A backup has the UUID of its original, so the command would erase it too. |
| Erase once a primary of the later incarnation serves | Rejected on paper. It erases a backup that is restored to one member after another. |
| Refuse, and wait for an operator | One old disk is an ordinary fault, which must heal. admin-3 had tried that. |
| Rename the directory inside the data directory | Its inodes count against the file budget, which the next incarnation may fill. |
| Rename it to a sibling | This fails if the data directory is a mount point, as on a real host. |
| **Delete what the directory's own ledger has released, and pack the rest into a tar file** | Chosen |

The evidence for a deletion was always in the directory: a sealed ledger has only copies in the role `deleting`. So erasure needs no identity and no
catalog field. An ordinary rebuild archives nothing. The server's own files are 6 of the 8 inodes that the budget reserves, which leaves two for archives.
The cost is a copy of the directory, and that much free space, on a member that has missed a drain.

`server_id` only decides between archiving and waiting. A member archives for a later incarnation of its own ID. For another ID it keeps the directory
in place, because the catalog is then probably the outdated party.

## The roster

Each server's ledger has every server's name and ID with a change count, which is odd while that server belongs to the region. Replicas merge by
maximum, so a removal that one server missed, or a second catalog loss, needs no special case. That also ended two outages of recovered-3.

- **Not in heartbeats.** 1,000 entries are about 35 kB, for 3,000 members each second. An orchestrator sends the roster after a change, a failover or a
  rebuild, and the recovery reads it from the inventories. A new server, a removal and `--forget-absent-servers` reach up to 16 servers before the reply.
- **One ID for all incarnations.** An ID for each incarnation would change every server's roster at each rebuild.
- **A backup has no IDs.** Otherwise an empty directory would inherit the real one's identity from the restored record.
- **A set with removals was not enough,** because a forgotten server can return. Hence the count.

**Wrong guess.** The first version kept the ID only in the members' assignments, and let a confirmed assignment overrule the catalog. Nine directed
simulations failed: a member stores that confirmation up to a heartbeat after its first tenant, so it took a namesake's ID, and its own then counted as absent
for good. The ID is now committed to the ledger before the server's first confirmation.

**Second wrong guess.** `--forget-absent-servers` first reached the servers only in the background. A catalog rollback within that half second lost it.

## Tenants

A tenant's ID is that of its creation. It lives only in ledgers: the source passes it to the target with the prepare, so no recovery has to restore it
in the catalog. A deletion or release records the ID on its own server, on up to three witnesses, in the tombstone and in backups. A recovery
fences an active copy with that ID and no higher epoch. The two rules that tools-6 tried dropped a live namesake, and this one cannot.

## Changes without a witness

An admin change that no server has stored now has an unknown outcome, although it takes effect. history-10 had reverted that because a test expected
success. A deletion still finishes without a witness, so that its name is free, and a workflow delivers the record later. `force-start` and
`accept-rollback` are exempt: if a rollback undoes them, their server waits for the operator again.

A witness helps only if nothing acts before it has answered. After a restart of the catalog, moves and conversions therefore wait for every server,
and so do the tenants of a restarted server without a second disk to compare (ledger-1). After a rebuild of the catalog, conversions and the
automatic choice of a server wait for `region resume`, like moves. Storing cordons and pins on their servers was rejected, because a server that is down during
the change would have the old value.

The cost is an outage after a power loss of a whole region from which one server does not return. `region resume --forget-absent-servers` ends it.

## Stored formats

Removed fields are ignored when read. `server_id` is stored under the name `first_identity`, so a server keeps that value, and an older one gets its catalog's
identity. Tenants of earlier releases share the ID "". Deletions that they recorded still apply only to their own server. Until rosters exist, the members'
count of servers shows an absent one, as before.

## What no protocol can fix

Each argument gives two runs that leave every reachable process and disk in the same state, and that require different behaviour.

**A single replica's rollback (history-8).** In run A, the member acknowledges write W, and restarts with its disk from just before W. In run B, it crashes
just before W arrives. The member's state is equal. Another process differs only if it has learned W's position. Orchestrators and routers report what they learn,
and a router without the feed now does so each second instead of at its next refresh. Let those processes be dead, paused or cut off in both runs. B is a crash without a
disk fault, so the member must serve without them, or else any dead app server stops a restarted server for good. It therefore serves in A too. The only
remedy is a second disk that stores each position before the acknowledgement, which is `replica_count = 3`. A report that arrives later still quarantines the server.

**A target that no reachable disk knows (ledger-1).** In run A, server T is added and receives a tenant from S. Then T is down, and the catalog and every server that
learned of T restart with disks from before its addition. In run B, T never existed, and the region loses power. B must serve, and has no server to wait for.

**A deletion whose evidence is gone (tools-6, journal 39).** In run A, a tenant is deleted. Then the catalog, its later backups and each disk that stored the deletion are lost or old, and a server
starts with a disk from before. In run B, the tenant stayed on that server, and the same disks were lost. B must serve the tenant.

A second reader, a model, checked the first two arguments, and L7 and L15 became [assumptions](../../docs/guarantees.md#faults-that-leave-no-evidence). It rejected an earlier form of the third (W14), in which
servers also pruned their deletions with their floors, and a rebuild erased them. That was a limit of the design, and a campaign over the whole fleet reaches it for every deletion.

## Keeping deletions through a campaign

| Option | Result |
|---|---|
| Store each server's last known position in the roster, and distrust every copy on an older disk | Bounded, but the restore of one server would need a `revive-copy` for each of its tenants. |
| Restore a converted server's deletions from the catalog's tombstones | It needs an index by witness, which a recovery would have to rebuild too, or a scan of 1.5 million placements for each conversion. |
| Give a server's whole list to one other server | One command, but the lists coalesce, so a small region ends with one replica. Giving it to three multiplies the replicas with each campaign. |
| **Never prune a deletion, and send each to its three witnesses before a conversion or removal** | Chosen. Consistent hashing returns a deletion to the servers that have it, so its replicas stay near three. |

The ledgers now grow with the deletions, as the catalog's tombstones always did: about 3 records for each deleted tenant, spread over the region. The limit of 64 deletions for each name is gone too.
A conversion waits while other servers exist and none is available. That also ends M12, in which a rebuild erased the only record of a deletion. A server that is removed while it is down, or declared lost,
passes on nothing.

**Wrong guess.** I skipped the deleting server as a recipient, and did not notice that it can be the only one. A model that tested the change revived a tenant in a region of two servers after the witness's rebuild.
A deletion without another recipient now waits in the catalog as unwitnessed, and a converting server is no witness, so the next incarnation receives it.

## Simulation

After the change, 2,200 new schedules had no violation: 1,200 with random faults, 250 with a rollback, 150 with autonomous servers, 150 with a declared loss, and 450 in which
the catalog and a server roll back together. The last two kinds are new, and each fails without its rule (`tests/simulation/test_losses.py`).
