# Fencing before discarding

## Problem

`declare-lost` took silence for death. A server that was only cut off from the orchestrators kept acknowledging writes on cached routes, after its tenants had been deleted or
revived elsewhere (history-16). The one sign of life that it checked, a PostgreSQL port that answers, gave no way forward for an instance without logins (witness-2).
`force-start` let the returning member's later writes be overwritten, or left that member unable to rejoin.

## `declare-lost`

| Option | Result |
|---|---|
| Delay the reuse of a name until the routers have refreshed | The earlier fix. It missed revived tenants and routers that are cut off too, and is deleted. |
| A lease for serving | Servers would stop during an outage of the control plane, which they must survive. |
| **Each member's durable acknowledgement, or a power-off** | Chosen |

- A stand-in member writes the file `fenced`, closes its incarnation, and then replies. It stays closed after a restart, whatever the catalog says.
- Restarting each member instead would need no file, because a restarted member needs the catalog. That is wrong for replicas: one catches up from the next before that one restarts.
- All members are probed before any is fenced, so a refused command changes nothing.
- A fence has no automatic release, because the only party that could release it is a catalog that may have forgotten the loss.
- An agent cannot speak for PostgreSQL, which serves without it. Such a server needs a power-off, after which no instance may answer. The earlier exemption for a
  quarantined server is gone, because the real primary may run behind a partition.

A power-off is the hook `fence`, or the caller's statement `is_powered_off`. The command line makes that statement itself after it has stopped a server whose processes are all local.
`--powered-off` exposes it, because adding a hook needs a restart of the orchestrators in the middle of an incident. A false statement is as harmful as a hook that does nothing.

## `force-start`

The difficulty is to tell a discarded write from the uncommitted entries that every failover drops.

| Option | Result |
|---|---|
| Archive on a conflict with an applied entry | This misses the last acknowledged entry, and a conflict that a snapshot hides. |
| Record the forced start when the command arrives | A running orchestrator may still refuse the promotion. The absent member would then give up a log that could have led. |
| Record it in the catalog | A member can follow a primary without the control plane. |
| **Record it at the promotion, and send it with every request between members** | Chosen |

A member that skipped a peer says so when it is fenced. The new primary stores the peer's name and its own log end before its first entry. A member answers no request that has a
record which it has not stored, and none from a skipped member that lacks its record. If the skipped member's log is longer, it first [archives](identities.md#erasure) its directory,
under a name with both positions, and `status` lists that. After a plain power loss the logs are usually equal, and nothing is archived.

## Why `force-start` still gives up writes

In run A, members X and Y commit write W while Z is out of sync. Then X is down, Y and the catalog restart with disks from before Z left, and every orchestrator restarts. In run B, the region loses power
at the moment of those disks, and X stays down. Y, Z, the catalog and the orchestrators have the same state in both. Without the command both runs wait, which is safe.
The command exists to end the wait in B, so it also ends it in A, where only X has W. No rule can serve W without X, and the most that one can do is to keep W when X returns.

A second reader, a model, checked this argument. L14 is now [an assumption](../../docs/guarantees.md#faults-that-leave-no-evidence).

## A damaged assignment on a member that missed a rebuild

A simulated member was down with a corrupt `assignment` file while its server was drained and rebuilt. It could not show that its tenants preceded the new incarnation, so it
refused to start, and the new incarnation waited for it until an operator acted. A member with peers now sets such a directory aside if its WAL header has an earlier incarnation.
Nothing is erased, and the peers' intact assignments still refuse a catalog that they do not precede. A sole member refuses as before.
