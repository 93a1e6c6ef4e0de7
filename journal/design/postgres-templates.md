# Templates for schemas that differ

## Problem

A template served only tenants with the same schema. In a real fleet each tenant has a few tables of
its own, and some are a migration behind, so every move restored 600 tables.

## The nearest template

The source sends a digest for each entry of its dump. The target takes the recent template with the
fewest other entries, drops each object that differs from a copy, and runs only the missing entries.

- `pg_dump` prints dependencies only in its archive formats. Every name in the script is qualified and
  quoted, so an entry counts as dependent if its text has the name.
- That misses a dependency through an operator or a cast. The patched copy is therefore compared with
  the source's inventory at once, and a difference causes a whole restore.
- A new partition failed at first: attaching it to an indexed parent created the indexes that later
  entries create. Partitions are now attached after their indexes exist.

99 random pairs of variations of PostgreSQL's regression schema were patched and also restored whole.
96 had equal dumps, and the inventory rejected the other 3. A first comparison reported 27 silent
differences. They came from `pg_dump`, which prints `DEFAULT NULL` for a partition depending on OIDs.

Drain of 32 idle tenants with their own owners, both servers on one 8-core VM, concurrency 8, one run each:

| Schemas | Seconds | CPU-s per move |
|---|---|---|
| Differing, without patches | 82 | 14.8 |
| Differing, with patches | 48 | 7.9 |
| Identical | 48 | 7.7 |

## Other changes

| Change | Gain |
|---|---|
| Send adjacent `ALTER TABLE` statements in batches of 32 | A whole restore through a proxy with a 2 ms round trip: 5.6-6.2 s to 2.2-2.3 s, three runs each |
| The agent on the primary's machine leads an empty server | Not measured alone. Before, 2 of 6 servers had the other agent, and `pg_dump` 15 sends about 1,260 statements. |
| A server with traffic keeps a template for 180 s instead of 15 s | Not measured alone. The first moves to such a server took 20 s. |

## Not built

| Idea | Why not |
|---|---|
| Skip `pg_dump` when a hash of the catalogs is known | The dump and its digests cost about 0.65 CPU-s. Only identical schemas would gain, and a prototype's hash missed 5 of 29 schema changes. |
| More than one spare copy, created while a converted server is empty | The hook erases the templates, and the moves start as soon as it ends. The server's cores are then busy with them, so the same work would only run in another order. |
| Skip the first verification of a patched copy, about 0.15 CPU-s | A wrong patch would roll the move back, instead of causing a restore. |

## Cost with many databases

One run each, 12 moves at concurrency 2, with autovacuum off: 7.7 CPU-s per move alone, 7.4 with 2,000
other tenants on the source, and 9.4 with 2,000 on the target. The target's agent, PgBouncer's reload
and two role queries grew. 4,000 databases did not fit on the machine's disk.

## Against the peer and 0.1.0

The targets were missed. Drain of 32 idle tenants as above, in seconds, three runs each. The current code
alternated with the peer, and 0.1.0 ran on the same VMs up to half an hour earlier.

| Schemas | Current | 0.1.0 | `pg_dump \| pg_restore` |
|---|---|---|---|
| Identical | 39, 44, 48 | 41, 42, 48 | 65, 73, 80 |
| Differing | 47, 48, 49 | 73, 74, 75 | 57, 59, 70 |

Rebuild of 6 servers from 15 to 17, each with a synchronous standby, on 3-core VMs, with 36 tenants and
600 requests/s. One run each. The peer repeated the current code's moves at concurrency 8.

| Schema | Method | Seconds | Moves | Worst stationary p99 ratio |
|---|---|---|---|---|
| 600 tables | Current | 214 | 64 | 40 |
| | 0.1.0 | 282 | 60 | 73 |
| | Peer | 289 | 64 | 53 |
| OpenStreetMap's, without rows | Current | 78 | 70 | 3.6 |
| | Peer | 80 | 70 | 14 |

No run held the latency guard, so none has a valid rebuild time. No request failed. The campaign makes
1.8 moves per tenant, because its first drains go to servers that are not converted yet. The first
attempt never ended: each agent session sent `SET transaction_timeout`, which a physical walsender
rejects, so a new version 17 server could not be promoted.
