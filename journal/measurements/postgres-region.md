# Regions of real PostgreSQL servers

## Questions for separate machines

One machine runs about 30 real servers, and they share its disk. So these need many machines:

1. With 1,000 real servers, is a server's idle cost within 20% of that with 100? Does a drain of 100 of them end, and does `audit` pass?
2. With 16 chains of servers that have standbys, is the rate 80% of 16 times one chain's, and 10 tenants a second? Do the guards hold
   once the clients are spread over enough gateways?
3. Does such a campaign end by itself, without a lost write, after partitions, pauses and kills?

## A thousand servers

Commit `aa9295e4`, one run of each size: `postgres_rebuild --drain --replica-count 1 --spare-count 0 --tenants-per-server 3 --silent-seconds 30`, with Redmine's schema.

**Real:** every server, with PostgreSQL 15, two agents and TLS. **Scaled down:** no standbys, three databases and 1.5 requests/s for each server, and 20 servers on each 4-core VM.
The catalog was SQLite. There were 24 gateways for 1,000 servers and 3 for 100, because a gateway's cost grows with the servers that it follows.

| Idle CPU time for each server, ms per second | 100 servers | 1,000 servers |
|---|---|---|
| Agents | 37.4 | 40.3 |
| Their backends | 17.9 | 18.9 |
| Gateways | 5.1 | 7.2 |
| The instance's supervisor | 5.2 | 5.3 |
| Orchestrators and catalog | 2.4 | 0.5 |
| All | 68.4 | 72.4 |

The drain of 100 servers made its 300 moves in 49 s, without a rollback or a failed request, and `audit` passed. Half of the servers were empty after 26 s and 90% after 39 s.
The last one's VM was 91% busy. Such VMs also lengthened the pauses, whose p99 of 2.7 s missed the guard of `dump`. The limit on each host's moves came after this commit.

## Sixteen chains

Commit `c6558047`, with 32 servers of 48 tenants, 16 spares, 100 requests/s for each server and 8 gateways on 4 VMs. Each instance had its own 4-core VM, as in [the smaller runs](postgres-rebuild-time.md).
The round trip was about 4 ms. Two runs shared their VMs, and two runs of one chain had other VMs at the same time.

| | 16 chains | One chain |
|---|---|---|
| Seconds | 437, 328 | 326, 396 |
| Tenants/s | 3.5, 4.7 | 0.29, 0.24 |
| Into the median server, tenants/s | 0.36, 0.38 | |
| CPU time that the worst VM lost | 45%, 30% | 20%, 35% |

The single chain was unlucky with its hosts, so it flatters the comparison. Against the 0.39 tenants/s of a later commit on quieter hosts, 16 chains reached 56% and 74%.
A server is filled about as fast as in one chain, and the orchestrator used 0.4 cores. The loss is the slowest of 16 chains:

| First run | Half, s | 90%, s | All, s | The last |
|---|---|---|---|---|
| Staging | 140 | 261 | 298 | Its cores were 86% busy, and it had waited 205 s for its turn. |
| Cutovers | 188 | 307 | 397 | Its source lost 43% of its CPU time, and took 119 s instead of 38. |
| Conversion | 205 | 328 | 435 | That source |

The limit was 41 s: 1,536 tenants x 0.43 s of replay / 16. Until 90% of the moves had switched, the machines computed for 28% of the time, sent for 2%, were on disk for 1%, lost 3% and waited for 66%.
Ten tenants a second would need 0.63 for each chain, and a target's primary is 85% busy at 0.55 while it stages. So that target needs a cheaper copy or about twice the chains.

Both runs missed the pause guard, with a p99 of 920 and 464 ms. In a sample of the first, it was 318 ms where no VM of the move lost 5% of its time, and 1,011 ms where one lost over 20%.
These runs still overlapped two cutovers.

Both also missed the latency guard, with ratios of up to 18 and 10, and servers without a move were as slow: the median ratio against them was 1.05 and 1.16.
**The gateways' CPU use nearly doubled while many servers were being converted.** A gateway follows a server for 30 s after its last tenant has left. Their logs showed that they tried to renew those servers' leases
with logins of their own, and they polled the agents ten times a second. They now do neither for a server without tenants. The cause was not profiled. In the next run, a move cost the
gateways 0.03 CPU-seconds instead of 0.31 and 0.18, but other changes of their polling came with it.

## Sixteen chains with faults

Commit `0075ec48`, one run with 16 servers of 32 tenants and 16 spares. The campaign ended by itself after 305 s, and 90% of the servers had been converted after 138 s.
No acknowledged write was lost, no read was stale, and `audit` passed. The load ended 18% from the mean.

| Second | Fault | Longest request on that server |
|---|---|---|
| 13, 17 | The agent of a staging target, and of a source, is killed and restarted | Under 1 s |
| 21 | A target's primary is killed while `fsync` is off. It erased itself, and 16 moves rolled back. | It had no tenant. |
| 26 | A target's standby is paused for 15 s | Under 1 s |
| 29 | A source's primary is isolated for 20 s | 26 s |
| 56, 67 | An orchestrator, and a gateway, is killed and restarted | Under 1 s |
| 71 | A target's primary is isolated for 20 s, during its cutovers | 25 s |
| 75 | A source's primary is killed and restarted, during its cutovers | **190 s, and 41 requests failed** |
| 79 | A target's primary is paused for 10 s | 11 s |

The long outage is the documented cost of two instances. The standby was promoted after 2 s, but could commit nothing until the former primary had cloned its 160,000 files. The clone includes the retired copies of the
23 tenants that had already left. A real server has 40 times as many files, so it needs three instances. No power loss was injected.
