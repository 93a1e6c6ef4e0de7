# Campaigns: one drain is the previous server's refill

## Problem

Draining and refilling each server separately moves most tenants twice. The target is 1.1 moves per
tenant for 50 servers. Current figures are in [docs/planning.md](../docs/planning.md).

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
