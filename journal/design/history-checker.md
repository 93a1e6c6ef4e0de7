# The history checker and the fault harness

**Problem.** The four promises had to be checked from outside, on histories of millions of
requests, by code that cannot share a bug with the product.

## Linearizability

A general search is exponential in the number of concurrent operations, and a failover leaves many
writes with unknown outcomes on a hot row. Ordering by the server's LSN would trust the product, and
an unknown write has no LSN. Neither was built as a checker. With unique values, each read names its
write, and the check reduces to finding two versions that must each precede the other, in
O(n log n). A unit test compares it with an exhaustive search on 2,000 small random histories.

Two changes to the product showed that the checks work on real processes:

| Change | Result |
|---|---|
| A retired copy passes the epoch check | 61 violations in one move |
| Neither the catalog nor the server counts reservations | 1,257 inodes on disk with a budget of 1,158 |

## Limits from the disks

A directory walk is not atomic: it can count a retired copy and then the import that reuses its
capacity. The sampler therefore counts the entries that two consecutive walks both see. A directory
alone does not show whether its move still holds a slot, so a move counts from the first sight of
the new copy until the last request that the old copy answered. Both are lower bounds.

## Partitions on one machine

All processes share the loopback address, so addresses cannot select one. Each process gets its own
group ID, and an nftables rule sets that group's bit in the connection mark. A network namespace for
each process would also work, but only with a multi-host fleet file; it was not built.

## Promises that had no check

A comparison of every promise in the docs with the harness found these gaps.

| Promise | Gap | Check | How it was made to fail |
|---|---|---|---|
| A router answers within 4.5 s; a write that got 503 is never applied | The load's timeout of 1 s is shorter than the router's retries. A run with 8,495 failed requests saw no 503 at all, and recorded every late acknowledgement as unknown. | The response probe | A router timeout of 5.5 s: a violation in each of the 4 faults that spared the app servers |
| Durability and a single writer for every PostgreSQL client | Only the data API had traffic | The SQL clients | A fence that does nothing: 16 direct writes lost, besides 304 of the data API |
| One failure blocks no tenant for 5 s | PgBouncer had no traffic, and a sidecar got two thirds of its faults | A role of its own for sidecars, and the outage of the pooled clients | Only by a constructed history |
| Durability when PostgreSQL fails | Its faults went to a random instance, and one run hit no primary | A role each for the primary and the standbys | |
| No write is lost with the disks of the catalog and one member | Only simulated | `tests/faults/test_catalog_and_member_disks.py` | At `49e4f404`, an acknowledged row answers 404 |

Raising the load's timeout instead would have hidden how fast a client recovers on another app server.

The first version of the disk test passed all 32 cases on the faulty code. The bug also needs an
earlier restart of the region, and the member's loss before the catalog's.

These promises have directed tests but no check in a recorded history: `max_write_pause_ms`,
`If-None-Match`, the creation and deletion of tenants, repeated admin requests, webhook delivery, the
isolation of regions, and what a PostgreSQL move carries besides rows.

## Measurement mistakes

| Symptom | Cause | Fix |
|---|---|---|
| On 14 machines the probe used a whole core and sent almost nothing | Each delayed request opened its own TLS connection, and the handshakes timed each other out | At most 4 concurrent handshakes. This was not enough; see the next row. |
| After a power loss of 58 machines, 99.8% of the load timed out unsent for the remaining 6 minutes, and the checker reported the 3-minute bound for every tenant. The probe processes had no error in the last 5 of those minutes. | The oldest waiting request got the handshake slot just before its timeout, which cancelled the handshake | Handshakes outlive requests, and the newest request gets the next connection |
| A partitioned app server caused an outage of 6.4 s | Half of the retries went to that app server | The client avoids an unresponsive app server for 2 s: 1.1 s |
| Outages of cold tenants were too long | Only a write that was due later could end an outage, so a successful retry did not | Any write sent since ends it |
| Goodput of a short move was 34% | Writes due just before the probe stopped had no time to be answered | Only writes due before the cutover count |
| The harness blamed a 12 s outage on an old etcd disk | It selected each fault's operations before measuring, so a retry from the previous fault lost the writes that had ended its tenant's outage. That retry was real: one row was blocked, which a measurement by tenant cannot see. | Measure over the whole history, attribute by start time, and let a failing retry extend an outage |
| With TLS, stationary tenants seemed 3 to 6 times faster during moves | Opening the first connections took up to 1.5 s, which set the p99 of the 15 idle seconds | `benchmarks.region_campaign` ignores the first 10 s: 1.88× instead of 0.16× |
| A partition blocked the data API for 4.7 s, and PgBouncer's client for 0.02 s | That client is closed-loop, and was blocked in a read | Its next write is due before the read |
| With TLS, responses took up to 8.8 s after a restart of the region, although a probe on open connections saw at most 3.5 s | Blocked requests need new connections, and the load generator starts only 125 handshakes a second | None. The harness, which checks the bound, has no TLS. |
| A full disk had no effect | A rebuild of small tenants took 2 s, so most faults hit an idle fleet, and 200-byte values rarely left the preallocated log | Inject only while the server has an open move; values of up to 1 MB |

A probe of 200 writes/s for a whole move would make the tenant nearly as busy as an average server
of the reference benchmark (250 requests/s), and change the plan that is being timed. On one machine
the probe therefore starts when 85% of a sample of the files exist on the target. It still covered
all 72 moves of the baseline run.

## Defects found in the product

| Found by | Defect |
|---|---|
| A restart of the target before `prepare` | All five freeze attempts were used up in 240 ms, and a fully copied move rolled back |
| Seeding the reference fleet | The rebalancer moved a new tenant before its creation was reported, and `tenant seed` failed |
| Seeding exactly `max_tenants` tenants | A finished creation counted as both usage and reservation |
| A one-way partition of an orchestrator | On its return it cancelled a running rebuild, based on an old record |
| Power loss on 14 machines | With a cold page cache, a worker blocked in reads until handshakes timed out: 8 moves took 32 s instead of 5 s |
| 60 machines | Pacing took network noise for its own effect, and slowed copies on hosts that were up to 90% idle |
| Power loss of PostgreSQL hosts | A standby's installation file was not synced, so no standby restarted and no server could commit. This broke the 3-minute bound. |
| The same run | An interrupted drop left a template invalid. The next agent adopted it, and moves to its server rolled back. |
| Asserting the 5 s bound, which the harness had only printed | On PostgreSQL, a partitioned app server's open transaction kept a row locked for as long as its session lived: 13 s after a partition of 7 s, and without limit after a silent machine loss |

None of these lost a write or returned a wrong row.

## The first run on 60 machines

Commit `7b67c30` rebuilt 52 servers with three members each for 30 minutes, through 54 single faults
and one power loss of all 58 machines of the fleet. None of 2.9 million acknowledged writes was
lost, but the run does not count as a pass, because of the load generator's failure above.
Its throughput, with
one run of each size:

| Database machines | `--max-unavailable` | Moves/s in the first 90 s | Over 30 minutes |
|---|---|---|---|
| 13 | 3 | 1.3 | |
| 26 | 6 | 3.2 | |
| 52 | 16 | 5.2 | 3.5 |

Besides pacing, two things kept the machines idle. Every drain used every converted server, so each
wave waited for the slowest target. A campaign's final refill spent 130 s on rounds of a few moves.

## The second run on 60 machines

That run made 6.0 moves/s on half the
cores. Pacing no longer limited it: on 13 machines, most members had the largest window. Each row is one
run of about 2 minutes, from a standing start.

| Option | Moves/s per machine | CPU in use |
|---|---|---|
| One server per machine | 0.155 | 58% |
| Two servers per machine, so twice as many targets | 0.135 | 68% |
| One server, with two workers per member and twice the largest window, on 28 machines | 0.158 | |

The guess that more targets would use the idle CPU was wrong. Three of the 13 machines were then
saturated, nearly every move involved one of them, and the median move took 34 s instead of 17 s. The
short run understates that option, because more of its moves were unfinished at the end. A move costs
about 4.6 core-seconds on these machines, most of it in the kernel. The run on 28 machines missed the
latency guard by more than the long one (2.2× on the median server, 3.4× on the worst): its p99 with
moves was the same, and its idle p99 lower.

An earlier run of the whole fleet saw a write outage of 76 s after a control-plane isolation of 30 s.
Five such isolations with warm route caches, on 15 and 60 machines, caused no outage of even 1 s. The
earlier run had mostly cold caches and 500 members, and that combination was not repeated on separate machines.

## What is recorded and checked

| Recorded | How |
|---|---|
| Load | Open-loop reads, writes, conditional writes and deletes, Zipf over tenants and keys. Every value is unique and checksummed. |
| Pause probe | A write to a new row every 5 ms around a cutover |
| Old-copy probe | After a cutover, a write and a read with the old epoch, sent directly to each member of the old stand-in server |
| Response probe | In the fault harness, a fifth more load, with a timeout of 10 s instead of 1 s |
| SQL clients | For each PostgreSQL tenant of the fault harness, one inserts and reads rows through PgBouncer. Another inserts directly into each copy until that refuses connections. |
| Samples | Inode counts and copy directories on the stand-in members' disks; the counts that the admin API reports |
| Final check | A read of every row that a write was attempted on, and a write to every tenant |

| Violation | Reported when |
|---|---|
| `durability` | The final read of a row fails, or contradicts an acknowledged write |
| `linearizability` | No order of a row's operations explains their results and times |
| `refusal` | A read returns the value of a refused write |
| `single_writer` | An old copy answers after a newer one, two servers answer with one epoch, or LSNs repeat or decrease |
| `termination` | A move stays open or contradicts the copy that answers, or a tenant or a row accepts no write for 3 minutes |
| `limits` | A disk or a report exceeds a file budget, a move limit or `max_tenants` |
| `availability` | In the fault harness, one fault blocks writes for over 5 s or causes a failover of another server, or a working app server exceeds its 4.5 s by 0.25 s |
| `routing` | After a campaign, an app server keeps an old route for 3 minutes |
| `interface` | A response is not in the data API, lacks a promised header, or denies an existing tenant; a valid SQL statement gets an error other than an `OperationalError` |

The row check is exact for reads and successful or unknown writes. It checks each read of an absent
row and each 412 separately, so it can miss an anomaly that needs several of them. Sampling can
miss a brief excess of a limit. A lost catalog forgets its finished moves, so their phases are not
compared with the responses. `tests/unit/verification` and
`tests/integration/test_verification_commands.py` provoke each kind of violation.

| Fault | Effect |
|---|---|
| `kill`, `pause` | SIGKILL; SIGSTOP of the process tree |
| `partition`, `one_way_partition` | nftables drops the process's packets, or only those that it sends |
| `wipe`, `old_disk` | The process restarts with an empty data directory, or with an earlier copy |
| `full_disk` | The process's filesystem shrinks to the blocks in use |
| `corrupt_file` | One byte of a table file on a primary is inverted, and the tenant is read |
| `overload` | 800 connections write 256 KiB values to other tenants of one server. The excess must get 503, and no server may fail over. |

Partitions and full disks need root and nftables. They run in private network and mount namespaces.
With PostgreSQL, `full_disk` applies only to the catalog, and file counts come only from the servers'
reports.

## Field scenarios

Each test reproduces the conditions of a report against another migration tool. Many of those
reports are closed. The tests are in `tests/faults/test_field_*.py` and `tests/integration/`.

| Report | Test |
|---|---|
| vitessio/vitess 16563 | `test_slow_writes_in_flight_at_the_freeze_reach_the_target` |
| vitessio/vitess 17326 | `test_route_ends_on_the_writable_copy_when_both_servers_restart` |
| vitessio/vitess 17620 | `test_writes_resume_unaided_when_a_cutover_times_out_without_its_caller` |
| vitessio/vitess 17794 | `test_rollback_causes_no_error_for_other_tenants_of_the_target` |
| vitessio/vitess 6951 | `test_incomplete_copy_does_not_go_live` |
| citusdata/citus 4955 | `test_drain_finishes_although_the_orchestrators_are_killed_repeatedly` |
| citusdata/citus 5329 | `test_disks_match_the_catalog_after_moves_fail_at_random` |
| citusdata/citus 8236 | `test_drain_can_be_reconfigured_cancelled_and_restarted_at_once` |
| citusdata/citus 6681 | `test_queued_moves_are_replanned_when_their_target_is_cordoned` |
| neondatabase/neon 9417 | `test_routers_converge_after_missing_a_move_and_its_return` |
| neondatabase/neon 11291 | `test_routers_get_the_route_when_the_target_restarts_during_activation` |
| neondatabase/neon 11282 | `test_one_command_empties_a_full_server_that_restarts_midway` |
| Shopify/ghostferry 351 | `test_interrupted_stream_of_heavy_writes_applies_each_change_once[db-1-0]` (a kill; the simulation drops unsynced writes) |
| Shopify/ghostferry 156 | `test_interrupted_stream_of_heavy_writes_applies_each_change_once[db-0-0]` |
| dimitri/pgcopydb 662 | `test_resumed_stream_of_an_idle_tenant_finishes` |
| cruise-control 1590 | `test_simultaneous_moves_stay_within_the_targets_limits[growing]` |
| cruise-control 2365 | `test_rebalance_continues_as_the_same_operation_after_a_restart` |
| cruise-control 2109 | `test_drained_server_stays_empty_after_a_restart_and_a_rebalance` |
| cruise-control 1350 | `test_drain_finishes_when_queued_and_moving_tenants_are_deleted` |
| shayonj/pg_easy_replicate 164 | `test_old_copy_refuses_every_client_while_its_files_exist` |
