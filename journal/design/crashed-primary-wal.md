# A crashed primary contributes its WAL, never unchecked pages

## The problem

A crashed primary's WAL ends at an invalid record. A power loss may have torn that record, and then the disk is intact. Or the disk is damaged, and
then the data files can have changes from records that are gone. Both look the same. Six fixes tried to tell them apart by a flush position that the supervisor
stored twice a second ([pgfault-13](../bugs/instance/pgfault-13-damaged-wal.md), [audit-1](../bugs/instance/audit-1-torn-wal-write.md), torn-1 to torn-3, synced-2).
Each wrong guess was a fault: a torn write that passed for damage lost commits (L13), and damage that passed for a torn write exposed uncommitted changes (L11).

### The outage of 180 s

`test_torn_write_after_a_page_aligned_flush_loses_no_commit` once ended with a tenant that accepted no connection. It did so again in one of three
parallel runs of the old code. The logs show L13 itself, and no second bug. The primary logged `may_be_torn: false`, counted as the bad disk, and the lagging standby was
promoted. In the other runs only the test's row was lost, and the assertion failed. In this one, the lost WAL also had a step of the ledger's position that an
orchestrator had seen, so the agent refused to serve: "its log ends at position 1000001:13, but 1000001:14 was committed". That refusal is right.

## The decision

The valid prefix of the WAL is evidence in both cases, and the data files are evidence in neither.

1. A crashed primary does not start. It reports the range of its valid WAL, and is an unverified witness for a candidate that has as much.
2. The candidate copies what it lacks from that range, and replays it on its own pages. A standby's pages never pass its minimum recovery point.
3. The crashed primary rejoins by a rewind, always, and only if its WAL reaches the fork and no page's LSN is after its WAL. Otherwise it is cloned.
4. It starts on its own files only if no other instance can replay its WAL, and then after the page check.
5. A clone keeps the old directory until it is complete, unless two other instances are in sync. So a diverged instance no longer has to wait for a follower (L12, O26).

A standby whose tablespace fails its stamp reports its WAL in the same way, so a false alarm does not use up the one bad disk.

## Options

| Option | Why not |
|---|---|
| Store the flush position more often | No interval closes the window. |
| Check the pages, then start the crashed primary as any standby | This was the first plan, and changes the least. But some changes have no LSN: a commit bit in `pg_xact`, a truncation by `VACUUM`, a dropped table's file. `test_change_whose_wal_is_zeroed_is_undone[file]` has no newer page. |
| Clone every crashed primary | It is exact, but writes all data after each crash, and needs the space twice on a server of two. |
| Start it closed, and let the standbys stream from it | It serves no connection while a transaction has over 64 subtransactions, and Patroni would make it follow the next primary without a rewind. |
| Read only recently modified files | A power loss can keep a page without its file's modification time. |

The page check and the rewind complete each other. The rewind copies every file that is no main fork, restores sizes and missing files, and copies the pages that the WAL
names. The check finds the pages that only lost WAL names. A hint bit has no LSN either, but with `wal_log_hints` its page has a new LSN or a full-page image since the last checkpoint.
`pg_rewind` does nothing if the WAL ends exactly at the fork, so crash recovery first appends a checkpoint. A marker inside the data directory keeps the earlier
end of the WAL, and forbids a start until the rewind has deleted it.

On a busy machine, with three cores and cached synthetic files, three runs of the check took 0.4 to 0.7 s for 1 GB in 8 files, and 2.8 to 3.5 s for 40,000 files of 16 kB.
At that rate a server of 20 million files needs about half an hour, and longer from its disk. That was not measured. The promotion does not wait for the check.

pgfault-13 had rejected the page check, because an index build writes pages before their WAL. That false alarm now costs a clone, and no evidence.

## What remains

In case 4, no other instance can replay the WAL. If that WAL is damaged, a change without an LSN can survive, such as a truncation by `VACUUM`. The first draft called
that a second bad disk, but a second reader showed that the other disks can be intact. It was the known issue L11, and these fixes were tried or weighed.

| Fix | Result |
|---|---|
| Offer the WAL of earlier timelines too, with the history file | **Kept.** A standby that has not followed the promotion now replays both timelines. The model's counterexample is gone, and `test_damaged_primary_that_no_standby_has_followed_is_not_promoted` keeps a table that only lost WAL had dropped. |
| Wait for an operator in case 4 | Without the rule `SOLE_HOLDER_STARTS`, the model stops forever after a write, a checkpoint and a power loss, with no bad disk. A server of two would stop whenever its new primary crashes during the old one's clone. |
| Let the new primary change nothing until a standby follows: no autovacuum and no clients | Not built. Each failover would end the promoted standby's sessions, and a setting that a crash leaves behind would stop vacuuming. Vacuums against wraparound and a superuser's sessions would still run. |
| Detect the truncation | No durable record has a relation's earlier size. The maps are truncated with it, and `relpages` is an estimate. |

Three cases remain, in which no standby is on the primary's history within its retained WAL: each standby is absent or a crashed primary itself, has diverged, or is too far behind.

**Stock PostgreSQL does the same in each of them.** Its crash recovery takes the first invalid record for the end of the WAL, and opens, without even the page check.
`experiments/stock_postgres.py` runs `DELETE` and `VACUUM` after a checkpoint, crashes the server, and zeroes those records. On versions 15 and 18, the server then starts
with 0 of the table's 10,000 rows, although no WAL deletes them. A server with `replica_count = 1` has always had that behaviour.

**In the last case, the only safer rule waits for an operator, also when the primary is intact.** Take a standby that has the 10,000 rows, and is behind the retained WAL.

- In one run, the `DELETE` and `VACUUM` precede the last checkpoint and commit, their WAL is removed, and the standby then returns with an old disk. Only the primary has those commits.
- In the other, the standby is only absent. The same statements follow the last checkpoint, and damage zeroes their records.

Each run has one bad disk. In both, the primary has an empty file and no record about it, and the standby has the rows. The first run must start the primary, or lose commits.
A rule that refuses the second run therefore also stops the first, in which the primary is intact. So the rest is listed with PostgreSQL's own behaviour in the guarantees.

## The model

`tests/model/postgres_promotion.py` was written before the code, and calls the functions of `promotion.py`. It has writes, checkpoints that remove WAL, crashes,
torn records, power losses, a superseded primary that still runs, and one empty, old or damaged disk. Every subset of the instances may answer. In each state it checks that no commit is lost, that no
instance runs with a change that no WAL has, and that steps without a fault can bring all instances in sync. Removing any of its 13 rules gives a counterexample.

| Instances | Faults and writes | States | Time on one core |
|---|---|---|---|
| 2 | 4 | 162,946 | 7 s |
| 3 | 3 | 106,995 | 19 s |
| 3 | 4 | 3,786,120 | 285 s |

It found four outages in the draft. The last two were also in the released rule.

- A superseded primary that still ran counted as a verified witness, so the crashed primary of the later timeline never started.
- An instance that was being cloned was a witness only for its source, if the source's WAL had become shorter. That source is no longer a candidate.
- A rewinding instance stored the primary's current position, which the follower might never reach. It now stores a bound on what it had confirmed itself.
- A restart during the clone raised that stored position again.

One counterexample was the model's own error: it let a witness reconnect to a primary that had lost the leader lock. And the first fix of the first outage was wrong:
it made the crashed primary wait until no primary ran. The model accepted that, because its superseded primaries always stop. An existing test, which pauses the old primary's Patroni, did not.

**Two instances.** The model also shows that a rewind overwrites the second copy: if the new primary loses its disk during `pg_rewind`, neither instance has the data.
That was so before. One of two instances is now cloned beside its data instead, so each crash of such a primary stops commits for a whole copy, and needs twice the space.
A local copy before the rewind would cost the same space, and would also have to cover the tablespaces. Hard links cannot serve as that copy, because `pg_rewind` writes in place.

## Tablespaces (L5)

The stamp's record now names the checkpoint that was complete before the stamp was written, and a start needs that to be the last one. The supervisor polls
`pg_control` every 20 ms, so an intact disk looks old only after a crash in that time. It keeps each directory open, which shows that the disk under a running
supervisor is still the same. Without that, the shutdown checkpoint of each switchover would have caused a clone.

Replaying from the stamp's older checkpoint would make false alarms free. It was rejected because it needs an edited `pg_control`, with an older minimum recovery point.

## Forced promotions

An instance that returns must know whether the promotion that left out its WAL was forced. The primary's memory forgets that at a restart, and etcd can be lost.
So the candidate adds a comment to its history file, which PostgreSQL copies into the history of every later timeline.

## A rewound primary that never rejoined

Recovery after `pg_rewind` begins at the common checkpoint's redo position, which can be in a segment that both instances have removed. The postmaster then waits without
end, and the supervisor counted only starts that failed. It now finds the end of the WAL that recovery can read, and clones the instance if the primary lacks that segment too.
A timeout alone would also have cloned a standby with a long recovery.

If the primary crashed before that clone, the instance reported no position, and the next promotion waited for it (O37). It now reports an empty range at the fork, or at the end
of its readable WAL if that is later. That bounds the commits that it has confirmed: the rewind removed its own tail, and it confirms no WAL after a gap. Reporting it as
damaged would have used up the one bad disk, although its disk is intact.
