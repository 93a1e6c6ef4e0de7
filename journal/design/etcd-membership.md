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
- A learner that receives a snapshot often serves clients only 7 s after it starts. etcd first
  publishes the member's addresses through the log. Its logs show a snapshot being applied, and that
  request timing out 7 s later; the snapshot probably contains the entry. This delays `/healthz`,
  not writes. The supervisor used to repeat the promotion ten times a second meanwhile, which etcd
  3.5 logs as errors on every member.
- Until a promoted member answers, its previous directory stays current. Switching at the promotion is
  no better: etcd promotes a learner that has 90% of the log. See [etcd-lost-writes.md](../bugs/catalog/etcd-lost-writes.md).

## The quota

The first version kept etcd's space quota, and answered its alarm by compacting and defragmenting
each member. Before 3.4.38, 3.5.23 and 3.6.5, a defragmentation can corrupt a member that receives
a snapshot meanwhile (etcd PR 20553). That includes the releases of Debian 12 and 13. It was read
in the source, not reproduced.

| Option | Outcome |
|---|---|
| Defragment only the leader, in turn | Not built: a paused leader is deposed, and then receives a snapshot. |
| Detect a snapshot afterwards, and defragment again | Not built: it needs a durable marker for a crash in between, and the member can pass the file on meanwhile. |
| Defragment only in isolation | Not built: it costs a new boot. |
| No quota, and so no defragmentation | Chosen. It deleted a module and a flag, and the alarm can no longer block failovers. |

The disk is now the only limit, as with SQLite. In one run, 2,400 writes of 1 MB grew the file to
2.8 GB, past the default quota. After a compaction, 1,000 more did not grow it.

## Boot IDs

A store that restarts may be old or empty, so each start of SQLite and each new etcd cluster has a new
boot ID. Every read, watch and transaction names its boot, and fails in any other. Orchestrators then
discard their caches. Key reads go through etcd's log, because most releases can otherwise return stale
data. etcd requires mutual TLS, on loopback too. To pause a member in a test, signal its etcd child too.
