# Failover without the control plane

## Problem

Only the catalog could change `in_sync` or promote a member, and a restarted member had to read it.
One lost standby stopped a server for a whole partition of 201 s. So did a standby's restart, although
all three members were running.

## What no design can do

Take members A, B and C. Suppose A and B may commit without telling C or the catalog. Then A dies and B
restarts from an old disk. C, B and the catalog now hold exactly what they would hold if A had simply died
and B had restarted with nothing lost. Without a clock they cannot tell the two apart, so they must wait
for A in both, or lose the write in the first. A design therefore chooses between two stalls:

- C and the catalog become unreachable at the same moment.
- One member is absent and another restarts, before the catalog has recorded the absence.

Majority commit and "members change `in_sync` among themselves" both choose the second. The first idea was
that "majority commit only while no member has restarted" escapes it. It does not: the restart comes after
the commit.

The argument needs C to know nothing. If the control plane fails first, the primary can tell everybody while
all three are up, and any later majority includes an intact member that knows.

## Options

The rules for an old catalog already assume nothing about the catalog, so members can issue configurations
themselves once nobody trusts it. One mechanism (`replication/autonomy.py`) therefore gives both alternatives:
revoke that trust during outages, or always while `in_sync` is full. The second has the stalls of majority commit.

`python -m experiments.member_autonomy` runs the real log in virtual time. Faults are repaired after 60 s, so
60 means a stall. An outage isolates the catalog. Each named row is the mean of three seeds.

| Mean seconds without writes | catalog only | during outages | always |
|---|---|---|---|
| standby dies | 0.4 | 0.4 | 0.4 |
| primary dies | 0.4 | 0.4 | 0.4 |
| outage, then a standby dies | 60.0 | 0.4 | 0.4 |
| outage, then the primary dies | 60.2 | 0.4 | 0.4 |
| outage and a standby's restart together | 61.5 | 2.4 | 1.4 |
| outage and the primary's restart together | 61.2 | 2.4 | 0.4 |
| outage and a standby's death together | 60.0 | 60.0 | 0.4 |
| one member dead; another restarts later | 0.8 | 0.8 | 0.8 |
| primary dies as a standby restarts | 0.4 | 0.4 | 60.0 |
| both standbys die; one returns | 1.4 | 1.4 | 61.4 |
| members lose power; one stays down | 0.1 | 0.1 | 60.1 |
| 106 random schedules with an outage | 35.0 | 12.7 | 7.3 |
| 94 random schedules without an outage | 10.9 | 10.9 | 14.2 |

**Autonomy during outages is shipped.** No named row is worse than before. "Always" gains 5.4 s per schedule
with an outage and loses 3.3 s per schedule without, so it wins only if about 40% of all incidents include an outage.
With etcd, an outage already takes two failures. "Always" also makes `server force-start` unsafe with a single old disk, because the catalog no longer
knows which members have every write. The row "outage and a standby's death together" remains a miss.

One case got worse: the primary dies during an outage, the control plane returns without a restart, and a
second member restarts before the next confirmation. That member now waits for the dead one.

### A member on the control plane's host

Two independent failures within seconds are rare. But if a member shares a host with the SQLite catalog, or with
all orchestrators, then that host's failure is a single fault, and it stopped the server for the whole outage. The
stalls of "always" each need two faults. The launcher therefore chooses "always" for exactly those servers. Its price is
that `server force-start` refuses them after a regional power loss; the absent member must return, even if empty.

Running that design in the whole fleet's simulation found two faults that the log's own tests had not:

- In 1 of 6 schedules the catalog never learned of a self-promotion, because only a proposal carries it and the
  primary had no reason to send one. It now withdraws autonomy after each change, confirms, and announces again.
- A self-promoted standby withdrew autonomy at once if its own last heartbeat had succeeded, and could then not remove
  the dead primary. That also affected outages in a large region, where a standby's heartbeats are 9 s apart.

For other servers, a primary now suspects an outage after half a heartbeat interval instead of 2 s. That shortens
the window from 1-3 s to 0.5-1.5 s in a partition. It cannot reach zero, by the argument above. Two ideas were not built:

| Idea | Why not |
|---|---|
| Go on without a member whose port refuses connections, since it must restart before it votes | Safety would rest on an error code that a firewall also produces, and a dead host refuses nothing. |
| "Always", and a marker in tmpfs proves that a restarted process has not acted without the catalog | It removes two of the three stalls, but not the power loss, and adds a second store to every safety rule. |

## Details that the model required

`tests/model` has a counterexample for each.

| Shortcut | What goes wrong |
|---|---|
| Store the revocation on a majority | The one member that shares it with the next majority loses its disk |
| Revoke the current version | A confirmation that is still in flight has the next version, and is trusted |
| Confirm without withdrawing autonomy | The members go on changing a configuration that the catalog trusts |
| Apply the revocation only in elections | A member with an old disk takes the catalog's generation, and follows a deposed primary |
| Without autonomy, fence all members once | The first one fenced loses its disk, and commits with a member that is fenced later |

The last was in the first implementation, and lost nothing in 3,900 simulated schedules. The exhaustive search of three
events found it in a minute. The first fix required the greatest log of all members; four events broke that with two
disk losses in a row. The candidate now checks afterwards that no member has restarted. The simulation found a stall instead, in 1 of 2,500 schedules: after one failed request, a
member that could not promote itself never asked the catalog again.

The final rules pass all 813 schedules of three events, the 768 of four events that have a lost disk and a revocation
(from `in_sync` AB and ABC), 12,000 fault schedules of the log, and 4,000 of the whole fleet.

Announcing by a new generation would have needed no new stored field. It was not built, because every server of
the region would drop its writes in flight and its cutovers whenever the control plane is slow.

Members that have all restarted do not elect a primary without the catalog, although the log's rules allow it.
Only the catalog knows whether all three disks are old, or whether the server was declared lost.
Peer addresses are not stored: a restarted member learns them from the requests and replies of the others.
