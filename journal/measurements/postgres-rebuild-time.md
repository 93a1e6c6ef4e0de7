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
