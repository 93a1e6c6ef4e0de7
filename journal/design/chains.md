# Chains: stage on an empty server, then cut over

## Problem

A PostgreSQL rebuild was slower than `pg_dump | pg_restore`. A drain cut each tenant over as soon as
it was copied, so nearly every later copy ran beside live tenants and had to be paced: 0.29 tenants/s
into a server, against 1.8 while it is empty. And 32 tenants took 51 to 59 moves.
[Staged moves](staged-moves.md) and [a server with `fsync` off](unsynced-staging.md) provide the
mechanisms. This entry is about when the scheduler uses them.

## Staging belongs to the target

One record for each empty target has the phase: `copying`, `syncing`, `cutting_over`. The scheduler
admits the operation's moves to that server as stage-only while the phase is `copying`. Plans stay
in memory, as [before](operations.md).

The first design stored a pair of source and target in the campaign. It could not stage a plain
drain of two servers or the last refill, which has many sources. With a record per target, any plan
that sends two tenants to an empty server opens one. A chain is the special case whose record also
names a source, and is opened in the transaction that starts that source's drain.

No plan is stored, so nothing says that a target has all its copies. It is synced when no copy is
queued or running, and either no source has a tenant without a move, or nothing has happened for 5 s.
A restarted orchestrator plans again within that time. Copies that are stalled or have failed three
times do not count. That rule came from a failure: a full disk refused the last 188 of 1,000 copies,
and their retries kept the other 812 staged indefinitely.

A large tenant's copy does hold back its server's cutovers. Cutting the others over earlier would
turn `fsync` on and pace the one copy that determines the chain's duration.

## How many chains

A chain without a spare costs a drain into busy servers at its start and a refill at its end, about
two servers' moves. So a campaign runs one chain for each spare, and makes more only up to one for each
20 servers. Without any spare it makes as many as it ran drains before, at least three if the hosts allow it.
Making only one was the first idea. With a 30-minute hook, nothing would overlap with a conversion,
so it would be slower than no staging at all (calculated, not run).

Modelled with `python -m benchmarks.planner.chains`: the real planner in virtual time, 1,500 tenants
per server in 40 groups, one seed. It assumes the prototype's rates, which the product has not reached:
1.8 staged tenants/s, 0.45 s per cutover, and 0.29 tenants/s into a busy server. Both columns have the
new default number of drains.

| Servers, file use, hook, `--max-unavailable` | Chains: hours, moves per tenant | Without staging | Bound, hours |
|---|---|---|---|
| 20 and a spare, 70%, 60 s, 1 | 8.7, 1.00 | 11.4, 1.15 | 0.9 |
| 20, 70%, 60 s, 1 | 3.9, 1.20 | 11.1, 1.22 | 1.0 |
| 167, 95%, 30 min, 10 | 20.5, 1.09 | 44.1, 1.09 | 15.9 |
| 167, 90%, 30 min, 10 | 13.0, 1.11 | 28.3, 1.11 | 8.3 |
| The same with 16, and `--max-draining 16` | 10.9, 1.14 | 24.4, 1.14 | 7.9 |
| 167, 90%, 2 s, 1 | 8.7, 1.07 | 30.3, 1.07 | 2.9 |

The first two rows show the trade-off: one spare gives one chain and the fewest moves, and is slower
than three chains made from free capacity. `--max-draining 3` gives both. The bound assumes that a
server is half empty while it drains or fills. A staged tenant occupies both servers throughout, so
chains cannot reach it, least of all with a short hook.

The model has no result for 1,000 servers at 95%. With 40 groups per server, a group is larger than a server's
free capacity during the campaign, and the planner spent its time on evictions. With 300 groups, it did not finish
in five minutes on a loaded machine. With 20 further empty servers and 40 groups, it took 19.5 h at 1.06 moves per tenant.

With 8 tenants of 1 TB among the 167 servers, starting their servers right after the first drains took
14.6 h instead of 15.2. Within a drain, the largest tenant already started first.

## What happens to the spare

A chain ends with an empty server. Refilling it would add a server's moves, and take away the spare
that the next campaign needs.

| Option | Why not |
|---|---|
| Leave it `cordoned` | A cordon says that a server must get no tenants, so no later campaign could use it by itself. |
| A label | Labels belong to the user, and a fleet file can overwrite them. |
| A flag on an `active` server | Chosen. A catalog rebuild loses it, which only lets the rebalancer fill the server. |

`rebuild` of a single server still refills it, unless a spare was marked. Scripts rely on that, and one
server is no chain.

The final refill has margins inside the 10% band, for noise in the measured load. After a chain, it
started three moves in a fleet that was balanced to 0%. A campaign with spares now skips it if the
fleet is balanced.

## How many cutovers at once

The prototype, on one machine, raised other tenants' p99 1.8 times with one catch-up and 2.5 times with
two, so the first version ran two. On separate machines with round trips of 2 to 3 ms, 48 cutovers then took 77 s,
half of the rebuild, with 70% of the cores idle and a p99 ratio of 1.0 to 1.2.

The guess was that they waited for the network. But a fixed limit of six took 70 s: each catch-up took 8.4 s
instead of 3.3, and the write pause p99 rose from 276 to 392 ms. Something in the agents serialized them.
No constant suits both cases, so the limit starts at two, and rises only while catch-ups take at most 1.25 times
as long as they did at two. That covers any shared resource without knowing which it is.

## A tenant that cannot move

Its server counted against the default `--max-draining`, which is 1 on shared hosts, so it stopped the
campaign. It no longer counts, and the campaign starts another chain. The number of such servers is
limited like the uncovered drains, so that a fault which stops all moves does not cordon the region.

At first any blocker counted. In a simulated power loss, a source was unreachable for a second while
its heartbeat was still valid. The campaign started a second chain, and made 30 moves for 20 tenants. Now only
a plan that the tenants or the capacity block, a refused seal, or blocked cutovers count.

For the same reason, a server that has just been converted is assigned to the next drain even if it does not answer yet.
Otherwise that drain went into busy servers while the empty one stayed idle.
