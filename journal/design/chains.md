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

A chain without a spare costs a drain into busy servers at its start and a refill at its end, about two servers' moves. The first version ran one chain for each spare,
and made more only up to one for each 20 servers. One spare then gave one chain, and was twice as slow as none, which gave three. Now a campaign makes as many chains as it would without
spares. From 100 servers on, that is one for each 10, as far as `--max-unavailable` conversions can keep up with them at the measured rates. More would only wait, and add moves.

The lower bound is `max(N * (0.7 f + c) / H, N * c / U)`, for N servers with H servers' free capacity, a fill time f, a conversion time c and `--max-unavailable` U.

Modelled with `python -m benchmarks.planner.chains`: the real planner in virtual time, with 1,500 tenants per server and one seed. It assumes the prototype's rates, which the product has not reached:
1.8 staged tenants/s, 0.45 s per cutover, and 0.29 tenants/s into a busy server. The earlier version was modelled with 40 groups of tenants on equally full servers, which is easier.

| Servers, file use, hook, U | Earlier: hours, moves per tenant | Now | Times the bound | Earlier, without staging |
|---|---|---|---|---|
| 20 and a spare, 70%, 60 s, 1 | 8.7, 1.00 | 3.9, 1.15 | | 11.4, 1.15 |
| 20, 70%, 60 s, 1 | 3.9, 1.20 | 4.3, 1.21 | | 11.1, 1.22 |
| 167, 98%, 30 min, 10 | | 52.8, 1.02 | 1.33 | |
| 167, 95%, 30 min, 10 | 20.5, 1.09 | 23.4, 1.06 | 1.47 | 44.1, 1.09 |
| 167, 90%, 30 min, 3 | | 29.2, 1.09 | 1.05 | |
| 167, 90%, 30 min, 10 | 13.0, 1.11 | 12.3, 1.13 | 1.47 | 28.3, 1.11 |
| 167, 90%, 30 min, 16 | | 12.3, 1.13 | **1.55** | |
| 167, 90%, 2 s, 1 | 8.7, 1.07 | 6.3, 1.13 | **2.14** | 30.3, 1.07 |
| 167 and 11 spares, 97%, 30 min, 16 | | 11.4, 1.03 | 1.38 | |
| 167 and 11 spares, 97%, 2 s, 1 | | 5.3, 1.03 | **1.73** | |
| 1,000, 95%, 30 min, 50 | No result | 21.6, 1.07 | 1.36 | |

The row at 95% became slower on purpose. Drains within `--max-unavailable` could fill every server to 100% of its budget, for the whole campaign; with that rule the new model takes 20.5 h too.
A large campaign now keeps a tenth of the free capacity for growth. A quarter, as extra drains kept before, would allow only 12 chains at 90%, instead of 15.

**Chains cannot reach 1.5 times the bound with a short hook.** The bound assumes that a server is half empty while it drains or fills, but a staged tenant occupies both servers throughout, which alone is a factor of 1.43.
The capacity for growth adds 1.11, and the made chains' extra moves most of the rest. The 1.55 is a matter of rounding: 152 servers need 11 waves of 15 chains, and the last has two servers.

Two further changes belong to this:

- A target may become as full as its source. It had stopped at 98%, so each drain of a nearly full region sent its last tenants to servers that were as full.
- With spares, no server was refilled before the last conversion had ended, because it was not known which would stay empty. Now the last ones to return do, and the others are refilled meanwhile.

With 8 tenants of 1 TB among the 167 servers, starting their servers right after the first drains took
14.6 h instead of 15.2. Within a drain, the largest tenant already started first. Now it also cuts over first, because its catch-up reads all of its rows.

## The orchestrator in a large region

With 1,000 servers and 68,000 staged moves injected into a simulated orchestrator's mirror, a planning snapshot took 0.1 s of CPU time. A plan was given up after a minute if any server of the region had changed,
which is always true there, so 45 chains would have taken a snapshot every 1.3 s. A plan whose remaining moves all go to staging targets is now kept, which leaves a few snapshots for each server.
The real orchestrator converted 100 simulated servers with 4,000 tenants in 8 chains, with 1.19 moves per tenant and no rollback. It has not run 1,000.

## Overlapping the phases

The source is 69% idle while its target stages, and the target 72% during the cutovers. The guess was that polling intervals and settle times separated the phases. In a run with 24 tenants per server
on one machine, the gaps after the staging, the last cutover and the conversion were 0.4 to 2.9 s (with the sync), 0.1 s and 0.2 s, of 23 s. On separate machines each was under 1.5 s. So nothing was changed there.

| Overlap | Why not |
|---|---|
| Cutovers while the last tenants are copied | The first cutover needs `fsync` on, and its tenant then needs pacing. Copies into a busy server run at about a third of the rate. |
| Catch-ups during the sync | It saves at most the sync's 1 to 5 s, and the target would have to refuse their prepares meanwhile. |
| The next source's copies during a conversion | The only empty server is the one that converts. Another target means a second move, which is what a made chain does. |
| One target from several sources, so that their cutovers run in parallel | Each source then stays partly full for longer, which wastes the capacity that limits the chains. Calculated, a cycle would shrink by 15% at best. |

Chains overlap with each other, so the idle cores are used by running more of them.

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
fleet is balanced, and otherwise plans without those margins.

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
