# Campaigns on many machines

[The release's measurements](../measurements/release-0.1.0-measurements.md#runs-on-many-machines) have the figures of 0.1.0. Every figure here is from one run, and each run had new VMs,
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

## Left at the release

- A drain's moves leave their targets up to 15 s before its source is converted, probably while it
  deletes. All drains of the first wave do so together, and the region then has almost no copy open.
- With 100 drains at once, the largest region kept only about 150 copies open, while its orchestrator
  used a whole core. In the rehearsal, 27% of that process's profile was planning.
- After the partition, one healthy primary was replaced, which cost a tenant 1.6 s.

## Complete campaigns

`benchmarks.region_conversion` at `e3392a3`, on 54 database machines of 3 cores with three members each. Every server
starts with 20 tenants of 5,000 files and 25 MB, where a customer's has 1,333. `--max-unavailable` is 18. Each run had one
power loss, one machine isolated for 8 s and one paused for 6 s, and passed the history check and `audit`. The disks were not sampled.

| | Target | Default: 9 drains | `--max-draining 18` |
|---|---|---|---|
| Duration | | 166 s | 147 s |
| Tenants converted per second | 20 | **6.5** | **7.35** |
| Moves per tenant | ≤ 1.45 | **1.55** | **1.70** |
| Write pause: median, maximum, probed moves | p99 ≤ 50 ms | 43 ms, **76 ms**, 25 | 44 ms, **88 ms**, 18 |
| p99 of stationary tenants: median and worst server | ≤ 2× | 0.84×, **2.15×** | 1.55×, **2.52×** |
| Longest write outage | ≤ 5 s | 1.1 s | 0.8 s |
| CPU use of 18 of the machines during the drains | | 42% | 57% |

The release's 7.8 was derived from the move rate of repeated campaigns, so it is not the same measurement, but these runs show no gain over it.

- A move costs about 6.4 CPU seconds, traffic included. With 1.45 moves per tenant, 162 saturated cores would convert 17 tenants a second.
- The last refill and the rebalance after it take about 40 s, in which only 7 or 8 servers receive tenants.
- Neither run ends within 10% of the mean file count: the emptiest server is 55% below it. The traffic is the release's, Zipf over 1,080 tenants,
  and four of them exceed a whole server's mean load. The planner keeps their servers emptier, at the cost of further moves.

### A region of 1,000 servers

The same commit and benchmark, with the rebalancer on. The campaign finished in 383 s, within 8.9% of the mean file count, and passed the
history check and `audit`.

| Real | Scaled down |
|---|---|
| 1,000 servers of 3 members, 108 app servers, etcd, TLS | 36 machines of 3 cores each run 83 members and 3 app servers |
| 1.5 million tenants | 300 servers are rebuilt, 40 at a time. Each holds 80 tenants of 100 files and 500 KB. The other tenants are empty. |
| The control plane isolated for 21 s; later, two power losses | 1,890 requests a second to 2,000 tenants, whose routes are cached |

| | Target | Result |
|---|---|---|
| Moves per second | 150 | **80** over the run; **140** in the best minute |
| Usable drain slots that are busy | 90% | **77%** |
| Moves per tenant; these small tenants converted per second | | 1.27; 63 |
| Failed requests | | 926 of 854,775, and none of the load's during the partition |
| Longest write outage | ≤ 5 s | **6.2 s** |
| Write pause outside the faults, 52 probed moves | p99 ≤ 50 ms, max ≤ 1 s | **Median 155 ms, maximum 2.2 s** |
| Write goodput of a moving tenant | ≥ 80% | 92% |
| p99 of stationary tenants outside the faults | ≤ 2× | **6.5×** on the median server; timeouts on the worst |

The machines are too crowded for this run to say whether the guards hold on a real fleet.

- The first minute made only 45 moves a second, and had outages of up to 4 s without a fault. Four machines had no idle CPU then.
- Each power loss cost 3.7 s. The 6.2 s came while that machine restarted its 86 processes. The timeouts were spread over
  servers on all machines, so the restarting machine's app servers probably caused them.
- At about 130 moves a second the orchestrator used 80 to 90% of a core. Its profile is flat: dispatch 10%, commits 9%, the API 6%,
  TLS writes 6%, planning 4%. The release's 40 moves a second had tenants of 5,000 files.
- The last 85 s are the refill of the last 20 servers.

## Large servers

`benchmarks.large_server` on one VM of 6 cores, which also runs the control plane and the traffic. The files are real, on ext4, but nearly
empty, and a rebuilt server has one member. Every run passed the history check and `audit`.

| Tenants of the rebuilt server | Pacing | Seconds per tenant | Restart | Write pause p99 | Stationary p99 |
|---|---|---|---|---|---|
| 40 | Before [pacing.md](pacing.md) | 0.415 | | | |
| 1,333 | The same | 0.688 | 1.2 s | | 2.10× |
| 4,000, with 20 million files | The same | 0.58 | 2.0 s | 36 ms | 1.46× |
| 40 | As of `c65b2d5` | 0.290 | 1.0 s | 29 ms | **3.0×** |
| 1,333 | The same | 0.339 | 1.3 s | **93 ms** | **5.2×** |

The server of 4,000 tenants peaked at 20,013,856 inodes of a budget of 20,148,240.

A member that returns empty during a campaign should catch up at 70% of the copy roofline, with no tenant blocked for over 5 s.

| Tenants | Repairs | Files per second | Of the roofline | Longest write outage |
|---|---|---|---|---|
| 200 | Paced like moves | 13,700 | 28% | Under 0.2 s |
| 200, twice | Not paced | 16,600 and 20,600 | 37% and 46% | Under 0.2 s |
| 1,333 | Not paced | 15,800 | **43%** | 0.26 s |

The repair's workers spend 62% of their time creating files. They share the disk with the other members and with the
campaign's moves, while the roofline is measured on the member's cores before those start.

## A million moves

`benchmarks.scale --soak-moves`, with real orchestrators and etcd, and servers that hold no data. Both runs passed `audit`.

| Tenants | Moves | Orchestrator RSS | Epoch floors of a server | etcd database | etcd RSS |
|---|---|---|---|---|---|
| 75,000 | 1.21 million | Level, 217 to 228 MiB | Level, under 11,500 | 902 MiB, growing by 0.3 KiB per move | 2.6 GiB, growing by 1 KiB per move |
| 16,300 | 1 million | Level, 179 to 184 MiB | Level, under 9,500 | 702 MiB from move 630,000 on | Level, 1.7 to 2.2 GiB |

The catalog keeps each tenant's last 32 moves, which the first run did not reach. That is about 10 KiB of database and 32 KiB of etcd's RSS
for a tenant that has moved so often.

## Forecast for the whole fleet

```console
$ tenantshift generate-inventory inventory
$ tenantshift plan inventory/servers.csv inventory/tenants.csv --max-unavailable 10 RATES
```

The inventory is synthetic, and has 4 million tenants on 3,000 servers in 13 regions. Both plans make 1.06 moves per tenant and need no spare server.

| `RATES` | Measured on | The region of 1,000 servers | Each other region |
|---|---|---|---|
| `--server-files-per-second 17000` | A target with its own machines | 9 h 26 min | 1 h 36 min |
| `--server-files-per-second 5500 --move-files-per-second 1000` | The 54 shared machines above | 28 h | 5 h |
