# Why the old verification missed wrong rows

## Problem

Version 0.1.0 reported success after it had deleted 3 of 20,000 rows, lost updates and changed stored
values. Its check was "run one digest query on both servers". Equal results prove only that the two
servers agree about that query, and the query shared each blind spot of the copy.

| Fault | Why both digests were equal |
|---|---|
| A collation change made the source's index miss a key | The target deleted the key, and the source found nothing to send. Both digests selected by that key: 0 rows equal 0 rows. |
| A tenant's cast from `text` replaced the key's input function | The same, with a key that matched on neither server |
| `xml` lost its declaration, and `tsquery` its parentheses | The digest hashed the text form that had lost them. |
| A late row's generated value was recomputed | The digest of appended rows omitted generated columns. |
| Index entries were computed in UTC, or before a lookup table was loaded | No digest reads an index, and both sessions had the agent's settings. |

The tests missed them for two further reasons. They compared dumps, which have the same text form
and no index entries. And their writes ran throughout the move, so that the one whole-table digest,
in the second round, hid what the last round gets wrong.

## Design

**Expect a number that the lookup did not produce.** A change set is now exact: the rows that only the
old snapshot has, and those that only the new one has. It comes from the WAL or from a heap scan,
never from an index. The target must delete exactly the first number and the source must find
exactly the second. If the source finds fewer, the table is copied again by a sequential scan, and
later rounds avoid its indexes. So a stale index costs time, and refuses nothing.

Exactness also fixed the order of changes. All old rows go before any new row arrives, so the target
always holds a subset of one valid state, and no unique or exclusion constraint can fail.

**Hash what travels, and make that exact.** Rows travel as binary `COPY`. The agents sum a 64-bit hash
of each row: the source of what it sends, the target of what it reads back.

| Type | Form | Reason |
|---|---|---|
| `reg*`, composites, arrays of user types, unknown extensions' types | Text | The binary form has OIDs. |
| `xml` | Its stored text | The binary form also rewrites the declaration. |
| `tsquery` | Binary, with a placeholder for the empty query | PostgreSQL sends an empty query but cannot receive it. A test found this; we had assumed that every binary form round-trips. |
| Either inside a composite | Text, and the source checks each value's round trip | A value that would change refuses the move. |

**Store, do not recompute.** While it loads, the target switches off generated columns, checks, domain
constraints and triggers in its catalogs. Five kinds of refusal went with the recomputation.

**Compute index entries last.** A later round inserts rows with expression indexes hidden. At its end it
deletes and reinserts them in one statement, as the owner and under the database's settings. We first
planned to order the tables so that lookup tables come first, but no catalog says which tables a
function reads, and it can read its own.

## Finding changes without a stream

| Option | Result |
|---|---|
| Rows whose `xmin` is newer than the last snapshot's (0.1.0) | A superset, so nothing can be counted. One old transaction in any database selects every row since, and so does a frozen row after 2^31 transactions. |
| `pg_visible_in_snapshot` | Not built: a snapshot lists no subtransactions. |
| Keep the previous snapshot open, and compare the two | Not built: it needs no memory, but blocks the application's `CREATE INDEX CONCURRENTLY` while an agent is paused. |
| Hash `ctid` and `xmin` per two pages, and keep each row's key in a temporary file | Chosen. Exact, and it also covers deferrable keys, unlogged tables and large objects. |

A stream can begin between any two rounds. So when slot creation waits for another database's
transaction, the move scans instead, and waits only if its rounds are too long for a cutover.
