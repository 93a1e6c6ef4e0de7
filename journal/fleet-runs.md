# Campaigns on many machines

[The release's measurements](release-0.1.0-measurements.md#runs-on-many-machines) have the final figures. Every figure here is from one run, and each run had new VMs,
whose speeds differ by up to 2×.

## Problem

The first runs missed both targets, and neither was profiled.

| Run | Set-up | Result |
|---|---|---|
| One region, `39d6a84` | 53 database machines of 2 cores, 15 tenants per server, 16 servers at a time | 6.0 moves/s against 10.4; pause p50 81 ms; stationary p99 2.2× |
| Whole fleet, `bf81927` | 252 machines of up to 4 cores, 3 large tenants on a fifth of the servers, a quarter of those at a time, cold route caches, no campaign in the largest region | 22.8 moves/s against 100; an outage of 76 s; 11% of the isolated region's requests refused |

A region of that fleet had only about 25 open moves, so the run measured the duration of a move and
not the fleet's capacity. Its rehearsal had run out of inodes, because it set no file budgets.

## What a move costs

CPU seconds on the database machines for one move of 5,000 files and 25 MB, traffic included. Each
machine runs three members, and three servers are rebuilt at a time.

| Commit | Machines × cores | Workers | Kernel threads | Members | Tunnel | Moves/s |
|---|---|---|---|---|---|---|
| `05c23eb` | 10 × 2 | 4.6 | 1.4 | 1.4 | 1.3 | 1.4 |
| `e3b6772` | 9 × 2 | 3.1 | 1.0 | 1.0 | 0.9 | 2.0 |
| The same, workers in `SCHED_IDLE`, on slower VMs | 9 × 2 | 3.7 | 1.3 | 1.4 | 1.3 | 1.6 |
| `e3b6772` | 9 × 4 | 2.8 | 0.9 | 0.8 | 0.8 | 3.0 |

The inbound limit had been blamed, but the targets' machines were up to 90% busy, with 2% iowait. The
second row combines merged writeback (bulk-io.md), a campaign order that spreads over hosts, a
shuffled placement, and a Python built with profile-guided optimization. They were not measured
separately on these machines.

The 30-minute run then reached 14.0 moves/s, but with 3 cores per machine instead of 2, 20 tenants per
server instead of 15, and 18 servers at a time instead of 16. Per core that is 1.5 times the first run.
It was not repeated with 2 cores, where the stationary p99 of the small run was 2.3× on the worst server.

## Rehearsals of the whole fleet

| Set-up of a region | Moves/s per 100 servers | Lesson |
|---|---|---|
| 100 servers, 6 large tenants on 20%, loop device | 2.4 in the first minute | One pair of servers at the minimum pacing window held up the campaign for a minute |
| The same on the root disk | 3.7 in the first minute, a few small tenants included | The drains end after 40 s, and the refill moved small tenants, which the benchmark now excludes |
| The same with 15 large tenants | 4.0 | These need more inodes than the loop device has |
| 1,000 servers, 24 large tenants, 4 cores instead of 6 | 2.7 in the first minute | Open moves fall from 680 to 150 between waves |
| 167 servers, 16 large tenants on 30% | 4.6 | Chosen. Its disks are 91% busy, with 6,200 discards a second each |

The code improved between rows, so only the first three compare like with like. Creating tenants went
from 3,000 a second on one orchestrator to 8,000 on three, and the largest region's start from 68 to
32 s. Caching the routes during the creation saved little there: it took 269 s instead of 186 + 72.

## An outage that the load generator caused

The rehearsal with 1,000 servers recorded a write outage of 77.6 s that began 50 s before the first
fault. Both load processes used a whole core and sent requests 2 to 3 s late, while the probe, a
separate process, saw a p99 of about 80 ms. Each process opened up to four TLS connections at once to
each of 334 app servers. A handshake delays responses, so more requests found no idle connection, and
timeouts closed the connections that existed.

The generator now connects before it starts, and begins at most 125 handshakes a second. In the full
run, with 50% more cores on the database machines, its median delay was 1 ms throughout. The first
fleet's 76 s may have had the same cause, but its history was not kept.

## Left

- A drain's moves leave their targets up to 15 s before its source is converted, probably while it
  deletes. All drains of the first wave do so together, and the region then has almost no copy open.
- With 100 drains at once, the largest region kept only about 150 copies open, while its orchestrator
  used a whole core. In the rehearsal, 27% of that process's profile was planning.
- After the partition, one healthy primary was replaced, which cost a tenant 1.6 s.
