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
| 1,000 routers | 236 moves a second, against 618 at a tenth | Unknown at first | Publish routes less often | Route p99 from 0.21 to 0.6 s; the rate was not measured |
| 1,000 servers | As slow with 150,000 tenants: 1.2 commits and 0.3 conflicts per move | Servers, not tenants: with many targets, few transactions shared a key | One owner and group commit; see admission.md | With the other changes here, 236 to 415 moves a second, although TLS was added |
| 3,000 members | No start, and 820 MiB, with TLS | Accepts, handshakes and buffers | See connections.md | Healthy in 22 s; 377 MiB |
| 3,000 members | A restart took 5.9 s | Handshakes on the event loop | Threads | 3.3 s |
| 1,000 routers | Read p99 of 18 ms, 30 s after a restart | Each miss read etcd | A route cache in the orchestrator | 5.4 and 7.0 ms |
| 13 regions | `status` took 1.9 s | 15 handshakes per region, in six sequential steps | 6 in two steps | 0.83 and 0.97 s, but on one machine |
| 530,000 moves | The database reached 1,193 MiB, against 685 before group commit | Retention counts revisions, which had become larger | 4,000 revisions, not 20,000 | 665 MiB after a million |
| 1,000 servers | Takeover took 5.3 s | Earlier runs had not always killed the scheduler. A lease was checked up to 1 s late, and ten drains are then planned in turn. | Check it when it expires | Still 5.1 s at 100 servers on a busy machine |

A wrong guess: etcd reported 80 s of "index compaction pause", which looked like the cause of the slow
`status`. But no supervisor's 2 s read had failed, so those pauses did not block requests.

## Campaigns

- The rehearsal, with 300 servers on 27 machines, had no violation and no client error. One of its two
  regions finished no move: its hosts ran out of inodes, and all 30 moves rolled back. The benchmark
  had set no file budgets to match the disks. The full run halved the large tenants.
- That left only 3 tenants on each of 8 draining servers, so a region had about 25 open moves and made
  about 2 a second. The run therefore measures the duration of a move on crowded machines, and not the
  capacity of the fleet. No profile was taken during it.
- The isolated region refused far more requests than the design suggests. Each of its 56 app servers
  had seen only about 350 requests for 2,100 active tenants, so many routes were not cached. One
  outage lasted 76 s after a partition of 30 s; connections.md has the search for its cause.
