# Why PostgreSQL rebuilds missed their guards

## Questions for separate machines

One of twelve rebuilds held every guard. On one machine all servers share a disk and cores, so only separate ones can answer these:

1. How often does a window without any rebuild miss the latency guard on these hosts?
2. In which phase, on which server and for what do the slow requests wait?
3. Which steps make up the longest write pauses?
4. What does each remedy gain, and how much rebuild time does it cost?

All runs are of `postgres_rebuild` on 4-core VMs, with one VM for each instance and a round trip of 2 to 4 ms.

## The latency guard: mostly the hosts

Two rebuilds of commit `966fdb4b` had a control window of 90 s before them. Its ratios were 0.5 to 1.0, so it would have held the guard.
That answers less than it seems: the hosts changed state for a minute at a time, and the guard's base is taken in other minutes.
A plot of latency beside each VM's stolen CPU time shows the cause better.

| Run | Server | Stolen | p99, ms |
|---|---|---|---|
| First | One without a move, before the rebuild; while the client's and the gateway's VMs lost up to 40% | None; 10% to 40% | 31; 48 |
| First | The source during that staging | The same | 38 |
| Second | One without a move, before the rebuild | Up to 55% | 94 |
| Second | A source on quiet hosts: idle, staging and cutovers | None | 19, 21 and 23 |
| Second | Its target during the cutovers; after the rebuild | None | **35**; 22 |

So a source's bulk work added 10% to 20% here, and up to 70% in later runs, while a busy host multiplies the p99 by up to five. The suspects were the source's CPU, its checkpoints and its drops.
Lower priorities for the copy's backends were not tried: there was little to gain, and the same backends run the steps of the pause.

## What was ours

**New backends on the target.** Its window has only about 2,000 requests, so 20 of them decide the p99. In one run, 14 of the 19 slow requests had followed another of
their tenant within 10 ms. The tenant's pool had one backend after the move, so the second client waited 35 to 60 ms for a login, although the first backend was free after 5 ms.
Such a client now takes whichever comes first. Opening the former number of backends at the cutover was the alternative; it would add work to the pause, and would not help a pool that grows later.

| Same VMs and seed in each pair | Before | After |
|---|---|---|
| The target's p99 during its cutovers, ms | 59, 49, 46 | 29, 38, 37 |

The runs after the change had a dry run first. Most remaining slow requests are writes soon after a move; cold caches of a new backend are the likely cause.

**The agent's session pool.** It kept five idle sessions, so two of three pauses opened one to four more, for 31 ms each. Further sessions now stay for 2 s.
That change was in the same pairs. The median pause went from 219, 256 and 253 ms to 222, 223 and 239, which is within the noise.

**Gateways during conversions.** See [the run with 16 chains](postgres-region.md#sixteen-chains).

## The write pause: ours

With fewer than 100 moves, the p99 is the longest pause. The guard therefore needs a median of about 140 ms on these VMs. A trace at commit `867c03f4` had a median of 246 ms in the agents:

| Step | Median, ms | Worst |
|---|---|---|
| The fence, and reading the last changes | 128 | 334 |
| Applying them | 17 | 40 |
| The prepare | 22 | 93 |
| The handoff's commit, behind other moves' commits | 49 | 144 |
| The activation | 24 | 55 |
| Then, in the gateway: the route, the login's facts and a new backend | About 50 | |

Other moves' catch-ups ran on the source's four cores during each pause. They now yield to it, and a staged tenant with clients has a slot, so that the freeze scans no table.
After those changes, each pair below ran on the same VMs. A cell has the median and the longest pause in ms, and the seconds for 48 cutovers.

| VMs | Two cutovers at once | **One at a time (kept)** | Two, with at least four catch-ups |
|---|---|---|---|
| Slow | 363, 725; 76 | 243, 416; 55 | 291, 585; 52 |
| Second set | 184, 284; 32 | 151, 292; 35 | 183, 321; 27 |
| Third set | 163, 261; 29 | 108, 186; 23 | |

Opening the TLS connection to the target before the activation would save an estimated 13 ms. It was not built, because a gateway does not know the target until then.

## The result

At commit `0075ec48`, six of twelve runs held every guard, against one before. The latency guard held in seven, and the pause guard of `stream` in three of six; two of its misses were by 10 ms.
The two worst ratios, 5.8 and 6.2, were on targets whose primary lost 28% and 25% of its CPU time during the cutovers. A ratio of 2.3 occurred on quiet hosts, so the margin is still too small.

## What the benchmark got wrong

- A dry run before the rebuild took 140 s, because it restored each tenant's schema on trial. That is fixed. It also fills the agents' caches, so it is now the option `--forecast`.
