# Bottlenecks on the way to the whole fleet

docs/scale.md has the current figures. This entry follows the bottleneck as it moved. Unless noted,
profiles are from one shared 32-core machine that was overloaded, so only their shares are reliable.

| Size | Symptom | Cause | Change | Effect |
|---|---|---|---|---|
| 100 servers | etcd's leader used five times a follower's CPU | The JSON gateway | gRPC | See etcd-client.md |
| 100 servers | 20-35% of commits conflicted in most runs | Probably shared target ledgers | See admission.md | Not measured alone |
| 1,000 servers | Unrelated allocating lines led the Python profile | Garbage collection, 35% in `perf` | Higher thresholds | `gc_collect_main` from 22% to 4% |
| 1,000 servers | `status` took 10 s | 3,000 heartbeats a second at every orchestrator | At most 1,000 a second | 0.5 s, but on an idle machine |
| 2 million keys | etcd compacted for 243 s of 16 minutes | Each compaction scans every key | Every 5 minutes, not every minute | Not measured alone |
| 1,000 routers | 236 moves a second, against 618 at a tenth | Unknown. The feed and heartbeats are suspects. | Publish routes less often | Not measured |

A wrong guess: etcd reported 80 s of "index compaction pause", which looked like the cause of the slow
`status`. But no supervisor's 2 s read had failed, so those pauses did not block requests.

## The first start of 3,000 members with TLS

Twelve regions of 500 members became healthy within about a minute. The largest stayed at 159 to 175
healthy servers of 1,000. Its orchestrators spent 78% of their time in TLS handshakes, and each of their
hosts had 11,500 sockets in CLOSE-WAIT. The listen queue held 4,096 connections, which took longer to
serve than the clients' 3 s timeout, so nearly every handshake was for a client that had left. The
one-machine benchmark could not show this, because it has no TLS.

With a queue of 128, connections accumulated, but the orchestrators stayed saturated: 43% handshakes,
and 20% rescanning the waiting transactions, apparently of retried promotions. The region became
healthy only when its hosts were started over 90 s.

`python -m benchmarks.connection_storm --seconds 35` reproduces the first part on one machine. It counts
the clients of 3,000 that connect. One run each, at a load average of 30:

| Other work per loop iteration | Queue 4,096, timeout 3 s | Queue 128 | Queue 128, handshake timeout 15 s |
|---|---|---|---|
| 3 ms | 298 | 1,926 | 2,781 |
| 30 ms | 77 | 76 | 856 |

Both changes are in, and the rescan is skipped while no commit can start. The server now makes progress,
but the counts suggest that it accepts only one connection per loop iteration. Accepting in batches,
TLS session resumption, and one connection per host instead of per member have not been tried.

## Campaigns

- The rehearsal, with 300 servers on 27 machines, had no violation and no client error. One of its two
  regions finished no move: its hosts ran out of inodes, and all 30 moves rolled back. The benchmark
  had set no file budgets to match the disks. The full run halved the large tenants.
- That left only 3 tenants on each of 8 draining servers, so a region had about 25 open moves and made
  about 2 a second. The run therefore measures the duration of a move on crowded machines, and not the
  capacity of the fleet. No profile was taken during it.
- The isolated region refused far more requests than the design suggests. Each of its 56 app servers
  had seen only about 350 requests for 2,100 active tenants, so many routes were not cached. Why
  one outage lasted 76 s after a partition of 30 s is unknown; reconnection as above is a suspect.
