# Restarting etcd members safely

## Problem

A Raft member assumes that its disk holds all that it has acknowledged. An etcd member that returns
with an old or empty directory votes anyway. With a lagging peer it elects a leader, and the cluster
serves on without acknowledged writes, so the catalog could issue an epoch twice. A member cannot
tell whether its disk is old.

## Options

| Option | Outcome |
|---|---|
| Restart members normally | Loses writes silently, as above. Not built. |
| Restart the old members behind private client ports, let Raft elect, then change the boot ID | Not built: a paused member that wakes up would regain a quorum and serve under the old boot ID. |
| Never restart an identity. Rejoin as a learner, or found a new cluster from the newest data. | Chosen. |

The supervisors need no agreement among themselves. A cluster gets its boot ID only once it has two
voters, and each of the three supervisors runs one etcd process, so two clusters cannot both serve.
The rules in `catalog/etcd/rules.py` only choose good data and ensure progress.

## A wrong first version

The first version ranked stopped members by the revision that `--force-new-cluster` showed. Its
tests passed, but their logs had a leader at revision 4 and both followers at 3 after one
acknowledged write. The flag discards entries past the member's commit index, and Raft does not sync
that index before it acknowledges. The tests had passed only because the leader's directory was among
the candidates. Two other tests made an extra write first, which hid the same gap.

- Acknowledging a write only after a second write has carried its commit index would double the
  latency of every commit. Not built.
- Chosen: append one record that commits the whole log, and rank members by the term and index of
  their last entry, as an election does. It costs nothing in normal operation, but it parses etcd's
  log format (`catalog/etcd/wal.py`).

`test_any_two_members_recover_the_last_acknowledged_write` now restarts without the leader.

## Costs

- Each restart of a member copies the whole database.
- `down` and `up` count as a catalog restart, so every server confirms its records again.
- In one log, a learner that joined a new cluster served clients only 7 s after it started, although
  it had voted for 5 of them. The cause was not confirmed. It delays `/healthz`, not writes.
