# Campaigns: one drain is the previous server's refill

## Problem

Draining and refilling each server separately moves most tenants twice. The target is 1.1 moves per
tenant for 50 servers. The figures are in [the release's measurements](../measurements/release-0.1.0-measurements.md#the-planner).

With N servers out at once, the first N servers' tenants are moved to unconverted servers and move
again, and the last N servers need a refill. That is about `1 + 2N/50` in volume: 1.12 for N = 3.
Only choosing which tenants make those extra moves can get below it.

## Options

Moves per tenant, 50 servers at 70% file use, seeds 0 and 1:

| Version | 20 tenants per server, N = 1 | 100, N = 3 | 1,000, N = 3 |
|---|---|---|---|
| Prefer converted servers; smallest servers first | 1.18, 1.26 | 1.116, 1.118 | 1.105, 1.103 |
| Also exchange targets within a drain, and raise a move's fixed cost from 200 to 1,000 files | 1.12, 1.15 | 1.095, 1.097 | 1.092, 1.091 |

The two changes were measured together. The first guess was that only the last refill mattered. In
fact each drain copied its server's imbalance onto an empty server, and the final round had to
correct all of it. Changing the target of a tenant that must move anyway is free.

On new seeds, 100 tenants per server with N = 3 gave 1.10 to 1.11, so that case misses the target,
as do 20 tenants per server. Putting the first drains' tenants on the last servers should save about
1%, but would overload those servers for the whole campaign. It was not built.

## Waves

On 60 machines with N = 16, open moves fell from 140 to 48 before each wave ended: every drain used
every converted server, so all of them waited for the slowest. A drain now takes only as many
underfilled targets as its tenants and its outbound slots need.

| Simulated, log-normal target speeds, mean of 4 seeds | All targets | About two targets |
|---|---|---|
| 16 empty servers, N = 16, 1,040 tenants | 303 s | 270 s |
| The same with 10,400 tenants | 2,010 s | 1,663 s |
| No empty server, N = 8, 1,040 tenants | 365 s | 365 s |

The last row gains nothing, because its conversions end at different times.

## Servers that share hosts

Equal servers were rebuilt in name order, and neighbors in that order share two of their three hosts. With
53 hosts, the 16 servers of a wave ran on 18 hosts while the others idled. Ordering by the least used hosts
puts them on 46 to 48. Servers that an operator names keep the given order.

## Pools

In a modelled region with two pools, the plan of a drain of 10 tenants read 5,000 to 12,000 tenants of the
other pool's overloaded servers, under the planning lock. It now considers only the servers that its
tenants' selectors allow.

A campaign's refill also balanced the other pool, which read 200,000 tenants in each round. It now stays
within the servers that the campaign has affected, if those hold their share.

## The last wave

The refill began only when the last drain had ended. In a rehearsal, one slow drain kept 11 converted
servers empty for 60 s. Each converted server that no drain fills now gets one round at once, planned with
shares that include the servers still to return.

## Planning 50 drains at once

With 1,000 real servers, drain plans took 27% of a saturated orchestrator, half of it exchanging targets.
Concurrent drains now share 600 search steps. In a model of that region, a plan fell from 34 to 18 ms, and
the campaign made the same number of moves.

## Draining ahead of the conversions

With one server out at a time, a campaign waited for the one server that was being filled. A
draining server still serves, so `--max-unavailable` now counts only sealed servers.

All nine servers of the rebuild benchmark on 27 four-core machines, seed 1, one run each. The later
rows had a 12 s idle period, and an early version of the streaming copy and its pacing.

| Version | Seconds | Moves per tenant | Worst p99 / idle | `plan` |
|---|---|---|---|---|
| 0.1.0 | 471 | 1.20 | 1.89 | |
| Three drains, and no deletion before an erasure | 185 | 1.59 | 2.01 | |
| Also redirection and replanning (below) | 193 | 1.58 | 1.89 | |
| Also the streaming copy | 124 | 1.56 | 2.82 | 129 |
| The same, two drains | 149 | 1.41 | 2.84 | 156 |
| The same, one drain | 229 | 1.25 | 2.70 | 243 |
| The same, three drains, 2 of 9 servers (0.1.0: 85) | 57 | 1.80 | 2.74 | 55 |
| The same, 4 of 9 servers with a 30 s hook | 159, and 30 to rebalance | 1.65 | 2.58 | 157 |

The p99 ratio did not depend on the number of drains. `plan` had one set of rates for all rows
(9,000 and 12,000 files/s for a target and a source; 5,000 files/s and 30 MB/s for a move), chosen
after the first, second and fourth of its rows were measured. The run with the hook ended 11.5% from
the mean load even after `rebalance`; the cause was not found. A 1 GB tenant takes over half of the
run with two servers.

Extra drains are not free. With 6 servers of 8 tenants, the simulated region made 64 moves with one
drain and 80 with two, and a PostgreSQL fleet of that size made 104 with two. The default first
allowed a third of any fleet; it now needs seven servers on machines of their own.

They also deadlocked at first: two servers that a tenant's selector matched drained at once, and each
waited for the other. Selectors are read only when a drain is planned, so an extra drain now needs capacity
on the servers that have every label which it shares with a running one. Labels that the campaign replaces
do not count, because `platform=old` would otherwise serialize its last drains.

Simulated moves per tenant:

| Fleet | Drains | Moves per tenant | Seconds |
|---|---|---|---|
| 50 servers of 40 tenants, 70% full | 1; 3 | 1.10; 1.16 | 976; 471 |
| 50 servers of 100 tenants, 70% full | 1; 3 | 1.05; 1.12 | 2,122; 1,102 |
| 54 servers of 20 tenants, 18 may be sealed | 18; 12; 9 | 1.68; 1.47; 1.42 | 83; 104; 127 |
| 54 servers of 100 tenants, the same | 18; 12 | 1.56; 1.36 | 394; 513 |

## Choosing the target when a slot frees

A fluid model of that benchmark compared policies that choose each target at dispatch. Sources were
2.5 times as fast as targets.

| Policy | One drain | Two | Three |
|---|---|---|---|
| Converted servers first, others only for what they cannot hold | 247 s, 1.27 | 176 s, 1.39 | 143 s, 1.54 |
| Any server instead of waiting | 248 s, 1.38 | 160 s, 1.58 | 137 s, 1.58 |
| Also fill from the next pending servers | 236 s, 1.40 | 164 s, 1.60 | 137 s, 1.58 |

The guess had been that these gain 25%. They gain at most 9%, because with three drains the other
servers are already near their budgets. So plans stay, with two corrections that timelines suggested:

- One slow target held three drains for 20 s. An idle target of the same plan now takes its moves,
  up to 30% of a server's mean usage. Two of the three drains then ended at 39 s instead of 50.
- A server converted after the last drain had started was filled from other converted servers, while
  that drain overfilled its own target. The two longest drains now plan again first.

Together they did not shorten the one run that measured them, in which fills were 11% slower.

Two ideas lost. Starting a queue's busy tenants last, so that a filling server is paced later, took
123 s like the default, and ended 15% from the mean load. Refilling every underfilled server early
saved no simulated time and added 1% of moves. Keeping the donors' excess load out of an early refill
saved 2% of the simulated moves, and stayed.

## Noise in `rebalance`

Its dead band for load was 0.5%, and a rate of 100 requests/s is measured to 1.3%. A plan whose gain
is within three standard deviations is now discarded. With 9 simulated servers of 40 tenants, a repeated
`rebalance` made 0.5 moves instead of 3.8 at 200 requests/s, and 0 instead of 1.3 at 900. With 10
tenants per server, where no placement is balanced, it still makes 2 instead of 5 to 7.

## Queued `move` operations

Each had its own queue, and a pass slept 1 ms for each. They are now grouped by source and target, and
progress is published for 50 at a time. `benchmarks.queued_moves` ran 5,000 at 219 moves/s, against
259 for a drain in the same run; 0.1.0 had made 3.4.

## A second refill pass

With seed 2 and the final pacing, a rebuild took 157 s and left one server 35% from the mean file
count, which an 11 s `rebalance` corrected. The planner's simulation, with exact loads, ends within
10% on nine seeds, so the probable cause is the load estimate of tenants that had just been probed.
The refill had used both of its rounds. It now makes one more pass if files are still outside the band.
That pass was not measured on real machines.

## Fewer moves: spread drains, and uncovered ones

`benchmarks.planner.campaign_model` runs the scheduler in a model that shares each machine between its moves. It gave
119, 146 and 197 s for the real 124, 149 and 229 s above. A drain is uncovered if the converted servers lack less than
it brings; each one moves about two servers' tenants again. The idea was to run two such drains instead of three, and to
spread each over two targets. Modelled on 9 servers, mean of 16 or 40 seeds; the noise is about 2 s:

| Version | Seconds | Moves per tenant |
|---|---|---|
| Before: three drains | 120 | 1.54 |
| Two drains, with all changes | 116 | 1.40 |
| Without spreading (quotas by each target's backlog, and no tenants for the next servers to drain) | 137 | 1.36 |
| Without deferring the server of the 1 GB tenant, which then moves twice | 122 | 1.40 |
| Without a refill's higher cost per move (10,000 files instead of 1,000; now 20,000) | 116 | 1.43 |
| Without replanning at each conversion, and without the shortest drain first; both were removed | 115 | 1.40 |

**Real machines disagreed.** With 9 two-core servers without standbys, at half size:

| Seed | Before | Two spread drains | Three spread drains | Three drains, not spread (chosen) |
|---|---|---|---|---|
| 1 | 79 s, 1.54 | 220 s, 1.38 | 87 s, 1.50 | 77 s, 1.52 |
| 2 | 87 s, 1.58 | 95 s, 1.42 | | 78 s, 1.54 |

The model assumes that a source is 2.5 times as fast as a target. Real sources are paced too, and with few drains
the write probes land on the same one: in the slow run, the last drain took 98 s with its workers at 7% CPU. So the
default remains three drains, and only one or two drains are spread. In the model, that shortens `--max-draining 1`
from 197 to 172 s, a fleet with 20% spare budget from 259 to 232 s, and three members per machine from 208 to 197 s.
With 20% spare budget, the orchestrator's simulation made 1.21 moves per tenant and no relief moves.

With 54 servers on 54 hosts and `--max-unavailable 18`, any moment with 18 servers out costs a third more moves before
the last refill. Starting with 18 and ending with 4 gave 1.63 for equal tenants. Nine uncovered drains throughout give
1.44 in 123 s, against 1.71 in 115 s; on 162 hosts they take 102 s against 70. Conversions that outlast their drains
do not count, so a slow hook still overlaps 18 times, at 1.74.

Also lost: starting no drain while an empty server waits for a 30 s hook (1.43 moves instead of 1.53, but 307 s instead of 299).
Hiding underfilled servers from a spread drain left them underfilled, and raised 50 servers from 1.17 to 1.22.
