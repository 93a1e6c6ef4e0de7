# Failover

## Problem

The replication model checks safety with atomic log transfers, no table files, no catalog loss and
no liveness. The real log needs all four, and writes should resume within 2 s without a busy
machine causing failovers.

## What the model leaves open

**Adopting the greater log.** In the model a restarted member that is promoted adopts a peer's
newer log. With an empty disk that is a whole catch-up inside the outage, in the opposite direction
to every other transfer. Here the member declines, and the peer wins the next election. These are a
subset of the model's transitions, and logs only ever flow from a primary.

**When a restarted member has caught up.** An append that was sent before the restart can arrive
after it, and would make an old disk look current. Every request therefore carries the boot ID that
the primary last saw of its recipient.

**An old catalog.** Recovery reads inventories from primaries, so it cannot forbid promotions.
Waiting for a quorum of heartbeats after each catalog restart was considered and not built. A
candidate has just probed a second member anyway, so it sends the newest configuration that either
knows, and the CAS takes it over. Each member has its own residue class of generations, so a
forgotten promotion cannot give two members the same one.

**Files.** A member may not touch its table files before it knows what is committed, and a new
primary knows that only after its generation record commits. If that commit waited for members with
complete files, a server whose primary is dead and whose third member lags would never recover. So
the generation record needs only the log, and every later entry needs the files too.

That was wrong for `in_sync`. In one of about 100,000 simulated schedules the third member joined
without its files, the new primary then lost its disk, and no member had a tenant's data any more.
A member outside `in_sync` now repairs its files before the generation record commits, and joins
only with them.

## A catalog that forgets a removal

The same sweep lost an acknowledged write once. The primary removed an isolated standby from
`in_sync`, committed, and died 4 ms later. The catalog then came back from an older disk and promoted
the removed standby, which had never restarted and so trusted its log. The replication model does
not include catalog loss. A promotion by a catalog that the server has not confirmed now requires a
log comparison too. The first version declined whenever any member had a newer log, which stalled a
server forever on one uncommitted entry, in 6 of about 20,000 schedules.

## Losing the catalog and a member's disk together

The simulation at first lost one or the other. With both, 2 of about 10,000 schedules lost
acknowledged writes. The third member was unreachable, and the emptied member served as the witness
for a removed standby in one, and followed a deposed primary in the other.

| Option | Result |
|---|---|
| After any catalog restart, a restarted member waits for all others | Safe. But a regional power loss in which one machine fails stops every server with a member there. Chosen in the end, with `server force-start` for that case. |
| Wait only on evidence: an empty log, or a catalog in recovery | Covers every combination except an old catalog together with an old or damaged disk. Two members then cannot tell that state from an ordinary power loss. |
| That, and 30 s without evidence | The other servers get time to expose an old catalog, and the third member to boot. Built and then removed: it made a safety rule depend on a clock, and lost writes under default settings when both disks were old and the third member stayed away. |

New servers were at first exempt, so that two members could start one. Review found that `up`
registers a server anew with an empty catalog before any recovery starts, which lost a write.

Hearing from all members once is not enough, because the one with the newest log can fail again. The
restarted member therefore answers comparisons with the newest log end that it has seen. That
stalled 11 of about 5,000 schedules with both losses: a member outside `in_sync` had one uncommitted
entry more than the others, or the entry had never been synced and was gone. An unconfirmed catalog
may now promote such a member, and members report only durable log ends.

The same schedules showed that a primary which still lacked files was reported as healthy, which
invited the operator to take down the only member that had them.

## Deriving the rules for an old catalog

Each fix above answered one failed schedule, and the next 100,000 schedules found another. A member was
emptied while the catalog was intact, so it waited for nobody. The catalog then returned old, and the empty
member was the witness of a deposed primary. A log end left over from an earlier restart let that primary
run from outside `in_sync`. The same faults lost a row with real processes.

| Option | Result |
|---|---|
| Clear the leftover log end | Would end that schedule, but an empty member would still be a witness. Not built. |
| Never trust the catalog | A dead primary and one restarted standby would stop a server. Not built. |
| Ask of each step what happens if the catalog is rolled back right after it (chosen) | [The rules](#the-rules). A failover costs one more round trip, sync and catalog read. |

That question, and then the abstract model in `tests/model`, found gaps that no sweep had reached:

| Gap | Found by | Fix |
|---|---|---|
| A caught-up successor fenced nobody, so an old catalog let the deposed primary remove it and commit | Reasoning | Always fence a majority |
| The deposed primary then committed on an acknowledgement from before the fence | Reasoning | A new reply after each change |
| A fence that followed the rollback was forgotten in a restart | Reasoning | Read the catalog after fencing |
| The confirmation of a server's ledger also made its `in_sync` trusted, whatever had been promoted meanwhile | Reasoning | The primary confirms `in_sync` by CAS |
| One member led the same generation twice, after it and the catalog had lost it | Model | Durable fences |
| A primary adopted a configuration of a lost boot from a heartbeat | Model | Adopt only the reply to a proposal |
| Taking over a configuration of equal version restored a trust that had ended | Model, on the first fix | Take over only newer ones |

Fencing before the promotion request was considered, because it needs no second read. A member that loses
its disk between the two would get the old generation from the catalog. The `assignment` file was considered
for the fence, but it cannot be replaced on a full disk, and a server's members fill their disks together.
The fence is an empty WAL frame.

The durable fence caused three liveness bugs. A sync longer than the request timeout would have failed every
election, so a member now replies that it is still syncing. A candidate then waited forever for a hung disk
although another member could lead. And a candidate with a hung disk kept a restarted standby from voting, by
confirming its generation without sending entries. The test of slow syncs also showed that standbys counted as
lagging before the primary's own generation record was durable, so each new primary was replaced.

The full simulation is a poor detector here. Schedules of the log alone, with about four rollbacks each, find
the original bug in 27 of 2,000 runs instead of 1 in 100,000, and a missing fence in 66. They found neither
the second nor the third gap in 2,000 runs; those have directed schedules.

## A snapshot that replaced the last intact copy

One of 100,000 schedules lost a table. The primary had an undetected corrupt file, one standby lost its
disk, and the other was down. On its return that standby still had every write, in its checkpoint and its
log. It then installed a snapshot, which omits the changes that the sender has flushed, here into the
corrupt file. `tests/simulation/test_last_intact_disk.py` reproduced it in 1 of 20 seeds.

| Option | Result |
|---|---|
| Flush before the installation | Misses the last log entry, which a standby has not applied yet. Not built. |
| Keep the local changes if they add up to the snapshot's digest | An uncommitted put and delete of one row cancel in the digest, so it does not prove that the entry was committed. |
| Keep them, and let the snapshot list the last committed entry of each generation (chosen) | 0 of 1,000 seeds fail. A member that missed no flushed change of a tenant also fetches no file for it. |

Review then lost tables in 1 of 200 schedules with moves. The emptied member was promoted before it had
the files, and committed writes together with the corrupt one, which left the intact member with a gap. A
restarted primary now commits nothing until it has every file, and changes before a gap are flushed. One
of 800 further schedules still lost a table: an unacknowledged write was flushed into the corrupt file
while the intact member was down. The server then never committed again, and reported itself healthy. It
is now unhealthy in that state, and `server force-start` resumes its other tenants.

That loss remained in 3 of 1,000 such schedules. Refusing writes after the corruption is found would not
help, because the write is in the log by then, and the next generation record commits it. The periodic flush
now waits for an ordinary commit in the current generation, which needs a second member with its files. None
of 2,000 schedules failed after that. A directed test then lost the table through a second path: another
member's request for an older LSN flushed all changes. In that state it now flushes only those requested.
One of 2,000 schedules with more traffic took the third path, a flush above the memory threshold after a log
replay. That flush waits too, and writes do not wait for memory meanwhile, or each would block the other.
Review found a fourth path: a resumed move flushed its backlog. It now streams those changes.

## A model of table files

`tests/model/table_files.py` follows one table's file through flushes, snapshots and repairs, and requires that
every state has a fault-free path to three intact copies. Removing any one of its nine rules yields a
counterexample; they cover the losses above. The four flush paths are two rules there, because the model does not
distinguish why a member flushes. It is separate from the log's model, and bounded by schedules of events: an
unbounded search with one write did not finish in 200 s. All 1,342 schedules of four events pass, with 19 million states.

Writing down when an acknowledgement counts exposed one more loss, which the model and a directed test confirm.
A standby acknowledged a write and lost its disk, the other standby left `in_sync`, and the write committed on
the old acknowledgement. The primary then flushed it into its corrupt file. A restart now voids a standby's
acknowledgements.

## A forced start that lost a write

`server force-start` was documented as safe while the catalog is intact. It let any two members vouch for
each other, so a member outside `in_sync` was the witness of one with an old disk. It now needs two members
of `in_sync`. That alone is not enough: a restarted catalog adds a candidate to `in_sync` before the candidate
has compared logs, so the set must also be one that a primary has confirmed. With an old catalog and an old
member, the two remaining disks are byte for byte those of a power loss, so no rule can refuse only that case.

## Detection

Members detect failures, not orchestrators: they already exchange messages, and it is their links
that a commit needs. The primary confirms its generation every 0.25 s. After 0.5 s of silence a
standby probes it with a timeout of 1 s, so a refused connection is acted on at once, and a slow
process gets 1.5 s. A second member must agree. The primary counts its own ticks instead of reading
a clock, so its own pause accuses nobody.

### Shorter outages

Those timeouts cost 0.5 to 2.5 s for each failure. Lowering them for all would fail over on a busy machine.
Majority commit would hide a standby's failure entirely, but has the stalls in [autonomy.md](autonomy.md).
Each change below affects one row. The figures are medians and ranges of three runs of `benchmarks.failover`,
old after new on one idle 8-core VM, with two tenants on tmpfs and 100 writes a second.

| Fault | Change | Before, s | After, s |
|---|---|---|---|
| Standby killed | A refused connection is acted on at once, not at the next tick | 0.54 (0.43-0.56) | 0.08 (0.07-0.08) |
| Primary killed | Each standby keeps one request open at the primary, which fails when the process exits | 0.54 (0.53-0.54) | 0.12 (0.09-0.14) |
| Standby paused | It leaves after lacking, for four checks 40 ms apart, what a majority has | 1.34 (1.34-1.44) | 0.20 (0.19-0.20) |
| Primary paused | The probe waits 0.3 s instead of 1 s | 1.54 (1.53-1.54) | 0.84 (0.83-0.84) |

The third change also covers a standby's slow disk, which was measured only in virtual time. The last two apply
only after 10 s without jitter: no standby about 0.1 s behind the others, no late timer, and no late request from
the primary. A busy machine never qualifies, so the test with repeated pauses of up to 0.8 s passes unchanged.
The price is that the first pause of more than 0.8 s on a quiet primary causes a failover, and that a server under
heavy load may keep the long timeouts. The open request adds a connection from each standby to its primary.

## What the tests found

- The first seeded schedules hung. A restarted standby counted as ready once it had applied the
  primary's log end, but that entry could not commit until the standby was ready. It now has to
  hold the log end and to apply the commit position.
- With a hung disk on the primary, writes stopped for 6.3 s in virtual time. The stalled primary
  still answered probes, so it ranked as the best candidate (1.5 s of waiting), and its successor
  needed 2 s more to find it lagging. A stalled primary now says so in its reply. The test's bound
  is 4 s.
- Four of the nine schedules for the model's mutations at first did not fail in the expected way.
  With `longest_log_wins` the standby ignored the stale primary's snapshot and the two looped
  silently; it now refuses with an error that names the conflicting positions. With
  `expose_uncommitted_tail` the primary never started serving, which showed that it recognized a
  commit only if one particular call applied the entry. The other two were faults of the schedules.

## Catch-up under load

Single runs on a shared, busy machine, each after emptying one member's disk:

| Load | Result |
|---|---|
| 2,000 small tenants, 3,400 small writes/s, tmpfs | in sync after 6.7 s, one snapshot |
| 8 tenants, 96 writes/s of 1 MB, tmpfs | in sync after 4.0 s, three snapshots; the primary grew to 269 MiB |
| 8 tenants of 5,000 files, 100 writes/s, ext4 (three runs) | in sync 8-17 s after the member opened its directory |

The second row is the limit of this design. A standby receives one batch at a time, of the same
size that the primary commits, so it gains little on a primary that is saturated with large rows.

## The rules

The catalog holds `(generation, version, primary, in_sync)` and changes it by compare-and-swap
(CAS). Each rule is a function in
`src/tenantshift/replication/rules.py`, and a test in `tests/unit/replication` fails when the rule
is removed.

| Rule | Function |
|---|---|
| An entry is committed when every in-sync member has it on disk. A new primary commits inherited entries only together with its generation record. | `get_commit_index` |
| A standby's acknowledgements end with its restart, because it may have lost its files. | `keeps_acknowledgements` |
| A read is answered after every in-sync standby has confirmed the generation. Concurrent reads share one round trip. | `get_confirmed_read_count` |
| Only the primary proposes an `in_sync` change, by CAS on the version that it read. | `apply_in_sync_proposal` |
| Until that version is superseded, commits wait for the old set and every proposed set. | `get_required_members` |
| A restarted member reads its generation from the catalog, and leads only a higher one. | `get_restart_generation` |
| Unless it has caught up, it first fences another in-sync member and compares logs. It declines the promotion if the other log is newer. | `needs_log_comparison`, `get_fenced_generation`, `is_log_current` |

`in_sync` is always a majority of the members. A member joins it when it holds the log and the
verified files of every copy; `replication/states.py` has the steps.

### An old catalog

The catalog can forget any change, but then it has a new boot ID. Requests carry the members' own copy
of the configuration, which the catalog takes over if it is newer (`can_take_over`). So failover also works during
catalog recovery, under these further rules.

| Rule | Function |
|---|---|
| A catalog boot trusts `in_sync` only after a serving primary has heard from those members during that boot, and has confirmed the set by CAS. | `may_be_stale` |
| Until then any member may be promoted, but a majority must be witnesses: members with no newer log. | `can_lead` |
| A restarted member is a witness only once it has caught up, or has read all log ends and answers with the greatest. | `is_witness`, `needs_every_peer` |
| `server force-start` replaces that read only if two members of a confirmed `in_sync` answer. | `can_skip_absent_members` |
| Every promoted member fences a majority before it leads. Each stores the generation in its WAL. | `has_quorum` |
| It then reads the catalog again, and declines if the boot or the configuration has changed. | `is_promotion_current` |
| A primary takes a new `in_sync` only from the reply to its own proposal, and steps down if that adds a member which it did not propose. | `can_adopt` |
| After such a change, a commit needs a new reply from each standby. | `counts_towards_commit` |

### Autonomy

Autonomous members follow the rules for an old catalog, and these.

| Rule | Function |
|---|---|
| Every member first stores a revocation of the catalog's confirmation in its WAL. | `can_grant_autonomy` |
| A revoked configuration counts as old, also for a restarted member that had relied on it. | `apply_revocation`, `is_restart_generation_valid` |
| A member promotes itself only after fencing a majority of autonomous members, or all members without a restart in between. | `can_lead_without_catalog`, `is_revocation_complete` |

The primary withdraws autonomy from `in_sync` before it confirms that set again.

### A returning member

A returning member first receives the log entries that it missed. If the primary no longer holds
them (it keeps 16 MiB for an absent standby), it sends a snapshot of its metadata instead. The
member keeps the committed changes that it already has. It then follows the log, deletes obsolete
copies, and fetches the tables that differ, a few tenants at a time.
Commits do not wait for it until it has finished, unless it is the only standby
left. If it falls 128 MiB behind meanwhile, it gets another snapshot and keeps the tables that it
has fetched.
