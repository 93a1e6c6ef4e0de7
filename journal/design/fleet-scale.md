# Bottlenecks on the way to the whole fleet

[The release's measurements](../measurements/release-0.1.0-measurements.md#scale) have the final figures. This entry follows the bottleneck as it moved. Unless noted,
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
| 300 servers | 6,900 tenants created a second | Three orchestrators wrote each ledger: one admitted, one finished, one recorded usage | The first does all of it | 11,200; at full size 16,300, against 8,700 |
| 334 app servers | 1.5 million tenants took 403 s on real machines | Probably also the feed, which sent each creation to each router | Routers get no first epochs | 186 s with the row above, on other machines |
| 1,000 servers | 415 moves a second | The scheduler's core: four RPCs per move, 250 routers, and ten drains that compared 1,000 targets twice a second | The source relays the activation; routers move away; unchanged targets are skipped | 669; not measured one by one |
| 1,000 servers | Takeover took 5.3 s | Each of ten plans made about seven round trips under the planning lock | Large drains read their source first, and measure no recent servers; a lease of 2.5 s, renewed twice as often | 3.8 s |
| 13 regions | `status` took 0.83-0.97 s | A probe expired while in flight, so a slow command started up to 70 instead of 39; sources had no bytecode | Shared probes, reused connections, fewer collections, `compileall` | CPU from 1.4 to 0.95 s; 0.64-0.72 s |
| 100,000 finished moves | 8% of etcd's leader in range reads | Probably retention: each page counted all older keys | The range ends at the last counted key | Not measured alone |

A wrong guess: etcd reported 80 s of "index compaction pause", which looked like the cause of the slow
`status`. But no supervisor's 2 s read had failed, so those pauses did not block requests.

Dividing the moves between orchestrators was considered again, and not built. A commit holds about 20
of 1,000 target ledgers, so concurrent commits of several owners would often conflict. Giving each owner
its own targets avoids that, but keeps a drain from using an empty server of another owner.

## etcd's CPU per move

With ten times the tenants it had grown by 45-70%. That comparison was flawed: the additional tenants
filled most servers, so the drains had fewer targets. `benchmarks.scale.tenant_count` puts them on
cordoned servers. The growth was then 33%, from 2.24 to 2.97 ms over 10 minutes.

Samples of the leader in `perf`, over the same 4 minutes:

| | 150,000 tenants | 1,500,000 |
|---|---|---|
| Go's garbage collector | 3,800 | 7,400 |
| Everything else | 18,200 | 19,200 |

A move sends the same requests at both sizes. But etcd keeps every key in an index on its heap, which
each collection and each compaction visits. `GOGC=200` makes collections rarer, and raises a member's RSS
at full size from 2.9 to 5.1 GiB. It lowered the cost at both sizes, to 1.88 and 2.46 ms, but not
the ratio. Over 5 minutes, the larger catalog's leader then had 3,600 more samples: 1,500 more in the
collector, and it had 1,800 in compaction. Removing the growth needs fewer keys, such as several
placements in one, which would change the stored format and make unrelated moves conflict.

## The rate after the release

`benchmarks.scale --scale 0.1 --tenant-count 50000` on one slow 8-core VM, one run each:

| Version | Moves/s | Orchestrator ms per move | etcd ms per move |
|---|---|---|---|
| Release | 472 | 2.7 | 2.4 |
| With the confirmation before each deletion | 318 | 4.2 | 5.2 |
| The target is asked before the placement is read | 391 | 3.4 | 2.5 |
| With the changes below | 459 | 2.8 | 2.1 |

The confirmation read the tenant's placement, and each read is one entry in etcd's log. The target's copy has every
write of the retired one, so its confirmation suffices, and the catalog is needed only if the tenant has left it.
Batching the reads was not built: it would still have held each outbound slot for a commit. No function has over 8% of the
profile.

## A campaign in 1,000 servers

`benchmarks.scale.campaign` on the same VM, with 80 tenants per server and copies of 2 s. One run each.

| Drains at once | Change | Moves/s until the end | Busy usable slots |
|---|---|---|---|
| 30 | Before | 77 | Not comparable |
| 30 | No placement read; cached descriptions and heartbeat summaries; totals of queued moves | 88; 107 while draining, which is all that 240 inbound slots allow | 86% |
| 80 | The same | 121 | 60% |
| 80 | Descriptions invalidated by events; a waiting drain reads its source ahead | 152 | 85% |
| 80 | The same, planning in a thread (`experiments/planning_thread`) | 151 | 67% |

- The release blamed planning for 27%. The search itself was 4% to 8%. The rest was its input: each snapshot
  described 1,000 servers and visited every queued move, and the drains' target check scanned the fleet again.
- The first cache compared each server's inputs, which still took 9%, because visiting 1,000 scattered objects is
  the cost. With events it takes 4%.
- With 80 drains, only 30 had a plan. Plans take turns, and each waited for several round trips on a loop whose
  iterations are long. That was latency, not CPU.
- A thread shares the interpreter lock, and gained nothing. A process was not built: it could
  save at most the search's share, and would be sent each snapshot and each inventory.

Three faults appeared only at this size:

| Symptom | Cause | Change |
|---|---|---|
| A campaign made no move for 45 s | The rebalancer read hundreds of inventories under the planning lock | A rebalance holds the lock for at most 1 s |
| A third of the core went to inventories | An imbalance that no plan could correct was planned again and again | After an empty plan, the rebalancer waits 1 s per 5,000 tenants that it read |
| 14 moves/s, with 5 s per plan | One large empty server put all others above their band, and each drain read all of them | It reads at most 32 |

fleet-runs.md has the runs on many machines.
