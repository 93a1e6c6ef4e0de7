# The speed of a PostgreSQL drain

## Problem

The target is three to five times the speed of `pg_dump | pg_restore`, with a streamed write pause of
at most 250 ms. [The figures](../measurements/release-0.1.0-measurements.md#postgresql-drain-speed-and-write-pauses) have the result. Before the second
series of changes below, a tenant took 2.93 s at concurrency 1 and 0.99 s at concurrency 8.

## Profile

One streamed move of the benchmark's tenant from a template, at concurrency 1, from the servers'
statement logs. Each column is one move on a busy machine; the figures are seconds since its start.

| Work | Before (load average 47) | After (load average 68, tmpfs) |
|---|---|---|
| Sessions, slot and inventory | 0-0.19 | 0-0.25 |
| `CREATE DATABASE` | 0.19-0.59 | during the previous move |
| `pg_dump --schema-only` | 0.11-0.46 | while rows are stored |
| Storing rows, hashes, `ANALYZE` | 0.64-1.30 | 0.36-1.12 |
| Later rounds and the cutover | 1.30-1.52 | 1.12-1.42 |
| `DROP DATABASE` | 1.52-2.57 | not comparable |

## Roofline

A drain ends when its source's files are deleted. This ext4 has no journal and is mounted with
`discard`, so each unlink waits for the device.

| Limit, on the idle machine | Per tenant | Best possible ratio |
|---|---|---|
| One `DROP DATABASE` | 0.65-0.77 s | 9 at concurrency 1 |
| Three or four at once, with no other I/O | 0.35-0.40 s | about 3.8 at concurrency 8 |
| Four at once, beside four live moves | 0.48-0.65 s | about 2.6 |

The ratios use the peer's 6.9 s and 1.43 s per tenant, and leave out the 8 s before the first
deletion, in which the first move restores the schema. CPU is not the limit: 6.7 CPU-seconds per move
allow 0.21 s on 32 cores, and the source's agent needs 0.28 s on its one core.

## First series

These are single measurements on a busy machine. Changes in one row were measured only together.

| Change | Before | After |
|---|---|---|
| Prepare the schema stamp, and list the ignored relations once | 63 ms | 35 ms |
| Prepare the read of 100 sequences | 7.6 ms | 2.6 ms |
| Check the stamp in a second session, and read 400 sequences at once | pause 171-203 ms | 121-144 ms |
| Store rows in three sessions and larger batches, and read the catalogs during `pg_dump` | move 5.8 s | 4.1 s |
| Build a new schema's indexes in eight sessions, because each build waits for a sync | not measured by itself | |
| Copy the template that the inventory predicts during `pg_dump` | not measured by itself | |

## Second series

At concurrency 8, all moves copied for 5 s and then all deleted for 4.5 s. `DROP DATABASE` holds a
transaction ID while it deletes files, and a new logical slot waits for every such transaction.
Each `DROP DATABASE` also waits at a signal barrier for any other that is already deleting. So
the source now drops four databases at a time, and leaves 150 ms between batches for new slots.

Each value is one measurement, unless the cell has several.

| Change | Measured | Before | After | Machine |
|---|---|---|---|---|
| Drop in batches | Time in which no deletion ran | about 50% | 9% | busy; idle |
| Start a batch during a `CHECKPOINT`, so that its first member does not pass the barrier alone | Four drops | 8.4, 4.4, 3.3 s | 5.4, 2.7, 2.7 s | busy |
| `wal_init_zero = off` in an import's sessions | Drain of 32 at concurrency 8; longest write | 32.8 s; 267 ms | 29.1 s; 162 ms | idle |
| Store rows in eight sessions, and hash them last | First row to end of `ANALYZE` | 0.65 s | 0.47 s | busy |
| Remove a quadratic join from the query for keys | That query | 143-207 ms | 74-113 ms | busy |
| Keep a spare copy of the template, and store rows during `pg_dump` | Start to first row | 0.64-1.08 s | 0.36 s | busy |
| Create a new schema's tables in eight sessions (within the noise, and 2 more CPU-seconds) | Drain of one tenant | 9.9, 7.7, 10.8 s | 8.7, 9.1, 8.0 s | busy |
| Rename the first restored database into the template | The copy that this removes | 0.5-1.3 s | none | idle |
| Treat roles as parameters of a template | Schema of a tenant with its own owner | 8.2 s restore | 0.34 s copy, 0.12 s for the roles | busy |

The spare copy and the early rows gain almost nothing separately, because `CREATE DATABASE` and
`pg_dump` take equally long and already overlapped.

Roles are replaced by updating the catalogs of the new copy. `REASSIGN OWNED` leaves grants, policies
and default privileges, takes 4,500 locks, and also reassigns the old role's other databases.

## Wrong guesses

- The estimate was four times, from an earlier measurement of 13 s for each `pg_restore`. Most of
  that was waiting for syncs on a shared disk. On an idle machine it takes 7 s, and a template
  saves much less.
- The parallel restore splits the script, and first repeated every earlier `SET` for the second part.
  That included a `SET ROLE`, so a later `REVOKE` only warned, and a privilege changed silently. The
  comparison with a reference database caught it. The inventory now has those privileges too.
- The checkpoint of `DROP DATABASE` looked expensive. It takes 6-10 ms at concurrency 1.
- More sessions hardly speed up one table. Its 200,000 rows took 2.2 s with one session, 1.4 s with
  three and 1.2 s with eight (medians of three), probably because they insert into the same index pages.
- On the busy machine, `wal_init_zero = off` made four concurrent `CREATE DATABASE` slower (1.6-2.3 s
  against 1.4-1.7 s). It stays on the evidence of the one idle pair above.
- `pg_restore --jobs` was expected to be the faster peer. It creates tables in one session, and tied.
- The drain of 32 tenants predicted 47 s for 64, and less without the probes' commits. Without writes
  it took 56 s. The cause is not confirmed. On the busy machine, deletions ran for nearly the whole
  drain, and the target began a checkpoint after 35 tenants, which then competes with them for the
  disk. The spare copy and the early rows were also added between those two measurements, and were
  never measured alone at concurrency 8.

## Not tried

- Separate disks for the two servers, or a file system without synchronous discards.
- Ending a move before its source is deleted. At concurrency 1 that would hide 0.7 s, but deletions
  would then escape `max_outbound_moves`, and the peers could do the same.
- A fingerprint from the catalogs instead of `pg_dump`, which is no longer on the critical path.
- Building the indexes of large tables after their rows.
