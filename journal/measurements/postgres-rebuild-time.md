# Where the time of a PostgreSQL rebuild goes

## Questions for separate machines

On one machine all servers share a disk, and a standby shares its primary's cores. So these need many machines:

1. Before the redesign: when several servers are rebuilt at once, are the machines computing, on disk or waiting? How far
   is the rebuild from the hardware's limit, and from the script's time on such machines?
2. With staging: which step is the bottleneck when each instance has its own cores and disk, and a round trip takes 2 ms?
   What does `fsync = off` gain there?
3. Does the rate grow linearly with the servers that convert at once, and stay constant with 1,000 tenants on a server?
4. Does the latency guard hold on separate disks, and how does the rebuild compare with the script on the same machines?

## Before staging

Commit `d3d25ebb`, one run of `postgres_rebuild --server-count 9 --spare-count 3 --rebuild-option=--max-unavailable=3`.

**Scaled down:** 9 servers and 3 spares instead of 3,000, and 48 tenants on each instead of 1,333. **Real:** PostgreSQL 15 to 18,
tenants of 600 tables, 5,000 files and 82 MB, a synchronous standby, Patroni, TLS, and 200 requests/s for each server, all checked.
Each instance had its own 4-core AMD EPYC VM with journaled ext4. The round trip was 2 to 3 ms, through tunnels that use the VMs' cores.
The hosts were shared: they withheld 4% of the median VM's CPU time, and 39% of the worst one's.

**The rebuild took 984 s. The limit is 62 s**, or 16 times less.

| Limit | Seconds | How it was counted |
|---|---|---|
| All cores | 9 | 432 tenants x 2.1 CPU-s / 96 cores. 2.1 is the sum of the cheapest bare statements for one tenant, on all four instances. |
| Three targets at once | **62** | 432 x 0.43 s / 3. A standby replays in one process, and only an empty server can be filled without delaying tenants. |

| Phase | Half, s | 90%, s | All, s | Median duration, s |
|---|---|---|---|---|
| Conversion | 342 | 491 | 491 | 12 |
| Fill | 624 | 728 | 945 | 282 |
| Drain, with the moves of the final refill | 754 | 942 | 945 | 379 |
| Deletions and checkpoint | 946 | 946 | 984 | 0.3 |

| Single requests, ms | Median | p99 | Before the rebuild |
|---|---|---|---|
| Reads | 7 | 95 | 11; 64 |
| Writes | 14 | 154 | 16; 76 |
| Write pause, 546 moves | 149 | **733** | |
| A whole move | 27,000 | | |

The next table covers the 616 s until 90% of the moves had switched. *Sending* is time in interrupts; the tunnels count as computing.

| The machine's server was | Share of the time | Computing | Sending | On disk | Stolen | Waiting | Disk busy | For what it waited |
|---|---|---|---|---|---|---|---|---|
| Without a move | 47% | 12% | 1% | 2% | 8% | 76% | 11% | Its turn |
| A target | 29% | 33% | 2% | 6% | 6% | 52% | 41% | The pacer. The checkpointer was in `fsync` for 70% of the time. |
| A source | 23% | 22% | 1% | 2% | 6% | 69% | 12% | Its targets |
| Being converted | 2% | 35% | 1% | 1% | 11% | 51% | 9% | |
| All | 100% | 21% | 2% | 3% | 7% | 67% | 20% | |

**Why the last were last.** The last server was converted after 491 s. The remaining half of the time went into the final refill,
in which servers with live tenants are filled at the paced rate. One of them had a slow machine: its standby lost 39% of its CPU time,
so commits were slow, the pacer slowed further, and 33 moves took 459 s. Its last checkpoint took 38 s more.

**So the machines mostly waited, and the order of the work must change.** A server was filled at 0.24 tenants/s, a tenant moved
1.26 times, and a move cost 13.0 CPU-seconds: 8.1 in backends, 2.5 in agents, 1.0 in replay and 0.6 in checkpoints. The worst p99
ratio was 7.8, on that slow machine, and four more were above 2.

With 2 servers and a spare, one run each on other VMs:

| | Seconds | Into one server, tenants/s | CPU-s per move, without client programs | Stolen, worst |
|---|---|---|---|---|
| `b920ad37` | 422 | 0.26 | 10.4 | 25% |
| Script | 358, of which the last checkpoint took 81 | 0.37 | 7.4 | |
| Tuned script with 8 transfers | 331 | 0.32 | 8.1 | |

The tuned script gained little: its hosts withheld up to 24% of the CPU time, and 8 transfers left a third of the target's cores
idle, because `pg_dump` waits for thousands of round trips. It now has 16.

### What the benchmark got wrong

- A tenant counted as moving, and so was left out of the latency guard, from the start of its move. Staging starts all moves of a source
  at once, so no request would have been checked. Now only the seconds around its cutover are left out.
- The idle p99 depends more on the hosts than on the rebuild. While the gateway's VM lost half of its CPU time, it was 90 ms, and later 20 ms.
  That let `b920ad37` hold the guard in its run. The report now also compares with the servers that have no move at the same time.

## After staging

Commit `19717311`, with the same command, seed and kind of VMs as above, and the same reductions. One run. The hosts withheld 5% of the median
VM's CPU time, and 21% of the worst one's.

**The rebuild took 385 s instead of 984. The limit is still 62 s**, or 6 times less. Every tenant moved once.

| Phase | Half, s | 90%, s | All, s | Median duration, s |
|---|---|---|---|---|
| Staging | 170 | 341 | 341 | 60 |
| Sync | 172 | 342 | 342 | 1 |
| Cutovers | 199 | 374 | 374 | 34 |
| Conversion | 210 | 384 | 384 | 10 |
| Deletions and checkpoint | 385 | 385 | 385 | 0.3 |

With nine servers, the 90% is the last one. The run below has a real tail.

| Single requests, ms | Median | p99 | Before the rebuild |
|---|---|---|---|
| Reads | 7 | 56 | 6; 207, with one stall |
| Writes | 13 | 91 | 12; 372 |
| Write pause, 432 moves | 184 | **607** | A probe's p99 without a move was 182. |
| Staging one tenant; its catch-up | 9,300; 2,300 | | |

In the 346 s until 90% of the moves had switched, as the mean of a primary and its standby:

| The machine's server was | Share of the time | Computing | Sending | On disk | Stolen | Waiting | For what it waited |
|---|---|---|---|---|---|---|---|
| Without a move | 56% | 10% | 1% | 1% | 5% | 82% | Its turn: three spares allow three chains |
| A target, staging | 13% | 53% | 3% | 0% | 6% | 38% | The primary is about 80% busy. The standby replays in one process. |
| A source, staging | 13% | 22% | 2% | 1% | 6% | 69% | The target |
| A target, cutovers | 8% | 20% | 1% | 1% | 5% | 72% | The source |
| A source, cutovers | 8% | 30% | 2% | 1% | 9% | 58% | The queue of pauses, and round trips |
| Being converted | 2% | 34% | 1% | 1% | 9% | 55% | `initdb` and two starts of Patroni |
| All | 100% | 20% | 2% | 1% | 6% | 72% | |

**Why the last was last.** It waited 282 s for the two servers before it in its chain, which took 141 s each against a median of 110. Its own fill was of ordinary length.

The worst p99 ratio was 6.7 and the median 2.3. Against the servers that had no move at the same time they were 2.6 and 1.4, so the hosts cause
much of it, but not all. **The latency guard does not hold reliably on separate disks**: of the 15 runs with two servers, it held in two.

### What stands in the way

| Per server of 48 tenants | Now, s | Limit, s | Measurement |
|---|---|---|---|
| Staging | 60 | 21 | The target's primary uses about 4 CPU-s per tenant on 4 cores. Its backends take 2.7: `COPY` and reading back 1.3, catalog queries 0.6, indexes 0.5, `CREATE DATABASE` 0.4 and statistics 0.4, as sampled. The agent takes 0.5, and the tunnel most of the rest. |
| Cutovers | 31 | | A catch-up compares all rows: 1.7 CPU-s on the source and 0.8 on the target. Its last steps exclude other cutovers, for 0.5 to 0.6 s at a round trip of 2 to 3 ms. |
| Conversion | 11 | | It does not shrink with fewer tenants, so it weighs 28 times as much here as on a real server. |

**This is not yet a hardware limit**: a move costs 8.1 CPU-seconds against a floor of 2.1. With 13 cores for each server, on one machine, staging took 32 s and then the standby's
replay needed up to 14 s more. So more cores would gain at most a quarter. The phases of one chain never overlap, although the source is 69% idle during staging and the
target 72% during cutovers. Small schemas gain nothing over the script, because 48 cutovers alone take 17 to 30 s.

## The steps between

Seconds for one server of 48 tenants. Each row is one run, and the VMs differ by more than most changes, so only the large differences count.

| Change | Staging | Sync | Cutovers | Note |
|---|---|---|---|---|
| Staging and chains, 2 cutovers at once | 67 | 3 | 77 | 11.9 CPU-s per move |
| The same with `fsync` on | 99 | **200** | 150 | The sync waited for 240,000 `fsync` calls. It no longer waits for a checkpoint, and took 6 s. |
| 6 cutovers at once | 68 | 5 | 70 | Each catch-up took 8.4 s instead of 3.3. |
| Two new copies start at once, and catch-ups without the gate; cheaper comparisons | 65 | 1 | 49 | This row and the next have the factor of 2 below. |
| The same without exclusive cutovers (rejected) | 79 | | 97 | The median pause was 557 ms instead of 225. |
| `FILE_COPY` and shorter catch-ups | 73 | 1 | 54 | 10.7 CPU-s |
| The same, with catch-ups allowed to take 2 times as long instead of 1.25 (rejected) | 59 | 2 | 46 | Staging, which it cannot affect, gained as much. |
| Overlapping the steps of a catch-up, and sending no unchanged schema | 60 | 1 | 31 | 8.1 CPU-s |

Before the final runs, the first seed also ran once on commit `7268cfbb`: Zabbix took 151 s, Redmine 96 s and differing schemas 332 s. Nothing was tuned on them.

The wrong guess was that catch-ups waited for the network. A trace of the agents' calls showed that each run held the source's gate for dumps, which admitted one at a time:
1.4 s when it staged, and 1.0 s plus the exclusive cutover when it caught up. That equalled the rate of both phases. Opening the gate did not shorten staging, because the
target's cores were the next limit, at nearly the same rate.

## At the limits

These ran on commit `4a7777f3`, with the rejected factor of 2.

**45 servers and 15 spares** on 122 VMs, with 2,160 tenants and 50 requests/s for each server, took 576 s: 3.8 tenants/s and 1.02 moves per tenant, with no failed request.
Each server was filled at 0.45 tenants/s, as with two servers, so the chains scale linearly this far.

| Phase | Half, s | 90%, s | All, s | The last |
|---|---|---|---|---|
| Staging | 175 | 317 | 385 | Its host withheld 43% of the CPU time, so it took 122 s instead of 59. |
| Cutovers | 216 | 349 | 425 | The same server |
| Conversion | 227 | 363 | 436 | Its source |
| Final refill, deletions and checkpoint | 574 | 575 | 576 | Every server waited for 52 more moves. |

- The tail was one slow machine, for 73 s, and then the refill, for 131 s. The fleet had been balanced, and the refill left it 22% from the mean load. The three Zabbix runs show the same.
  The suspect is the measured load: the pause probe adds 200 writes/s to one tenant, and seeding ends just before the campaign. That was not confirmed.
- One gateway process was overloaded by 4,300 TLS clients and 2,250 requests/s: the median latency was 300 ms before the rebuild. Its profile had no hot spot. So this run says nothing about
  the latency guards. `--gateway-count` was added for a repetition, which was not completed.

**1,000 active Redmine tenants on one server** exceed its budget of 225 connections, so many requests start a backend, and that saturated the 4-core primary.

- The first run stopped at 812 staged tenants with the disk 44% full, because staged bytes also counted as still to be written. That is fixed.
- In the second, the target's agents changed roles while its primary did not answer. After 988 tenants, no move succeeded in the last 90 s of observation, and the other 12 had rolled back up to five times each, because
  `ProvideAccess` timed out. The target was inspecting the grants of its databases. The likely cause is that each new login inspects every database with recent activity, under one lock. It has
  [since been fixed](../design/connect-boundary.md#the-targets-own-tenants).

**One machine** is a poor stand-in for this job. With all loop devices on one disk, the target's `syncfs` raised the source's p99 9 times, and erasing a server took 40 s instead of 11.

## After the shorter catch-ups

Commit `0075ec48`, with two servers of 48 tenants, a spare and 400 requests/s, and the same reductions. This is the quietest of three runs: no VM lost over 2% of its CPU time.
[The run with 16 chains](postgres-region.md#sixteen-chains) is the largest, and has a real tail.

**The rebuild took 244 s. The limit is 41 s**, or 6 times less: 96 tenants x 0.43 s of replay on one standby at a time. All 24 cores would need 8 s.

| Phase | The first server, s | The second, s | Median duration, s |
|---|---|---|---|
| Staging | 86 | 198 | 77 |
| Sync | 88 | 200 | 1 |
| Cutovers | 117 | 230 | 30 |
| Conversion | 130 | 244 | 13 |

| Single requests, ms | Median | p99 | Before the rebuild |
|---|---|---|---|
| Reads | 7 | 17 | 7; 15 |
| Writes | 12 | 38 | 13; 34 |
| Write pause, 96 moves | 153 | **307** | A probe's p99 without a move was 47. |
| Staging one tenant; its catch-up | 11,600; 2,000 | | |

In the 227 s until 90% of the moves had switched, as the mean of a primary and its standby:

| The machine's server was | Share of the time | Computing | Sending | On disk | Stolen | Waiting | For what it waited |
|---|---|---|---|---|---|---|---|
| Without a move | 36% | 11% | 1% | 1% | 0% | 86% | Its turn |
| A target, staging | 23% | 58% | 2% | 1% | 1% | 38% | The primary is 87% busy. The standby replays in one process. |
| A source, staging | 22% | 29% | 2% | 2% | 1% | 66% | The target |
| A source, cutovers | 8% | 39% | 2% | 2% | 0% | 57% | The queue of pauses |
| A target, cutovers | 8% | 19% | 1% | 1% | 0% | 78% | The source |
| Being converted | 2% | 47% | 1% | 1% | 0% | 51% | `initdb` and Patroni |
| All | 100% | 29% | 2% | 1% | 1% | 67% | |

**Why the last was last.** It waited 130 s for its target, which was the first server. Its own fill was of ordinary length.

These hosts were slower than those of the earlier runs. On comparable ones, commit `966fdb4b` took 278 and 310 s, with 12.4 CPU-seconds for a move instead of 10.2, and 45 to 53 s of cutovers
instead of 30. Those runs did not alternate with these.

**What stands in the way is the target primary's CPU during staging**, which is now 63% of the time and has not changed. Its backends take 3.1 CPU-seconds for a tenant: `COPY` 0.6, reading back 0.3,
and about 0.2 each for the fingerprint, the tables' descriptions, `CREATE DATABASE`, the indexes and the change of owner. No statement has more than a fifth, and the tunnel takes about 0.4 cores.
For Redmine, whose staging takes 15 s, the 48 serial pauses and the conversion are 70% of the time.

### Earlier comparisons that were not repeated

These are of commit `966fdb4b` or shortly before it, on faster hosts. Each of three seeds had its own VMs.

| 600 tables, seconds | tenantshift | Compared with |
|---|---|---|
| Commit `b920ad37` | 210, 304, 210 | 511, 567, 440 |
| The plain script | The same | 401, 467, 345 |
| The script with `fsync` off | The same | 281, 282, 285. It took 314 and 358 for differing schemas, 126 and 130 for Zabbix, and 55 and 59 for Redmine. |
| A drain of 24 tenants into two busy servers, against `b920ad37` | 45, 61, 51 | 46, 61, 56 |
| With `fsync = "on"`, on other VMs | 275, 251, 276 | |
