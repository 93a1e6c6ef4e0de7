# Copying a database without a superuser

## Problem

A superuser's copy writes to the target's catalogs: it suspends indexes, stubs functions, replaces
a template's roles and assigns type OIDs. It also sets `session_replication_role`, and reads
`pg_statistic` and `pg_largeobject`. A managed service allows none of that.

## What stays the same

The source's rounds, the messages, the hashes, the inventory and the checkpoints are shared. The
source still reads in a `SECURITY DEFINER` function of each table's owner, which needs only a
membership. A prototype used a login on the source too. That would have needed its own cleanup, and
would have appeared among the tenant's roles.

The target derives its two scripts from the superuser's (`restricted/script.py`), so a source caches
one dump for both kinds of target. A catalog write that this does not recognize stays in the script,
and fails.

## Later rounds

Without `session_replication_role`, a foreign key's triggers fire.

| Option | Verdict |
|---|---|
| Add the foreign keys in the write pause | Validation reads every table, and `NOT VALID` is a difference. |
| Defer the keys, and keep one statement for each step | Only `NO ACTION` can be deferred. Deleting and inserting a parent would cascade. |
| Apply each round in one statement, and delay the steps' results until then | The comparison of a large table needs its results within the round. |
| The same, and answer each step from the stored rows and the pending ones | Chosen. The statement compares what it has stored with the pending rows, and the session's write counters show a stray action. |

A round is therefore one transaction, and an interruption leaves nothing to undo.

A row is updated only if deleting it would run an action. An `UPDATE` fails if two rows have exchanged
a unique value, and cascades wrongly if another row has taken a referenced one. The round then adds
every row that refers to a changed one, deletes them all, and inserts them all. That always works,
but can rewrite much of the database, so it is the second attempt.

## What we got wrong

- **One statement is not enough.** A function sees the tables as they were when its statement began.
  The differential test refused a check that reads a lookup table. An index on the same function
  would have got wrong entries silently. `WriteOrder` now writes such tables first, and rebuilds the
  index of a table that is both read and a reader.
- **A round is not always one snapshot.** A table that is truncated after the snapshot reads as empty.
  A superuser's target does not notice, and the next round repairs it. Here it broke a foreign key, so
  that error now starts a new transfer.
- **Following references level by level is quadratic.** One exchange in a linked list of 4,000 rows took 139 s.
  After four levels, the whole table is now replaced.
- **A table's suspensions were printed under the tenant's path,** and run without it. That refused every staged table with a trigger.
- **The collations were probed before they existed,** and one that only an index uses would have been skipped.
- **A function with a setting is not inlined.** Lending it a `search_path` made an index on a `STABLE` SQL function invalid.
- **`tenantshift.accepted_differences` is a custom setting,** which only a superuser can store.

## Why the superuser's path remains

No step became the only one, because each is less exact or slower:

| Step | Without a superuser |
|---|---|
| Template | None. `REASSIGN OWNED` leaves grants and policies, and also reassigns other databases. |
| Rows | Checks and generated columns run again. Forced row security and a materialized view's rows cannot be copied. |
| Type OIDs | They change. Sessions end, and an extension's types need an acceptance. |
| Statistics | `ANALYZE`. We did not try `pg_restore_attribute_stats` of version 18. |
| Large objects | No row version is visible, so each round reads them all. |
| Migration | The copy starts over. A patch moves storage between tables in the catalogs. |
| Former relation OIDs | `lo_create` in a transaction that is rolled back advances the counter. |

Only the user mappings' view replaced their catalog for both.

## Results

Of the 68 object cases that an owner can create, 62 arrive identical, 5 of them after an acceptance of
an extension's types. One more does after an acceptance of its materialized view. The dry run refuses
the others: forced row security (2), a stale generated value, a role's parameter privileges, and a
materialized view that a refresh would change.

One idle tenant with 600 tables, 2,100 indexes and 80 MB, between two restricted servers of version 17,
on four cores of a heavily loaded machine, alternately:

| Method | Seconds |
|---|---|
| `pg_dump`, `pg_restore -j4` and `ANALYZE` | 18.6, 49.5, 20.2 |
| A whole move, with its verification and the source's drop | 21.1, 14.0, 15.5 |

The moves paused writes for 355, 268 and 432 ms.

## Limits

- Untrusted extensions are refused. Vendors let their administrator role create some, with patches that a stock server cannot simulate.
- The login has the rights of all owners of one database. A move needs an acceptance if one of them reaches beyond it.
- An interrupted first round starts over.
- A round locks all of its changed tables at once, so thousands of them need a larger `max_locks_per_transaction`.
- A superuser's source runs no restricted trial restore. Its dry run has only the catalog queries.
