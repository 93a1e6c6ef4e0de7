# How a PostgreSQL database is copied

## Problem

A subscription is the usual way to copy a live database. It misses sequences, large objects,
unlogged tables and materialized views, and publishing a table without a key makes the application's
own `UPDATE` fail.

## Design

The agents copy from one snapshot of the source to the next, in rounds. A temporary `test_decoding`
slot, or for `dump` the row versions, only names the changed keys. The rows of a table with a key
are always read from the snapshot, and hashed on both servers. No subscription-based design was
built for comparison.

## What an independent comparison found

The engine had moved only pgbench's tables when `tests/postgres/objects` was written, by an author
who had written none of it. The first run found these faults.

| Fault | Effect | Fix |
|---|---|---|
| Disabled foreign key triggers came back enabled | Silent; the application's inserts then failed | Refuse |
| A text search configuration in `pg_catalog` vanished | Silent; inserts then failed | Refuse user objects there, in ten catalogs |
| An altered extension function reverted | Silent | Extension functions are in the inventory |
| `GRANT SET ON PARAMETER` was lost | Silent | Copied with the role |
| An extension's owner changed, unless it owned the database | Silent | Each is created as its owner |
| A multirange type's owner changed | Silent | Corrected after the restore; types are in the inventory |
| A key with a case-insensitive collation was copied twice | Rollback | Compare with the index's collation |
| A key that is a domain over an enum had no `=` | Rollback | Compare as the base type |
| A binary logical message, or a character that Python's codec lacks | Rollback | Copy a table again if its change does not decode exactly |
| `pg_dump` of a `SQL_ASCII` database | Rollback | Dump without conversion |
| A row that violates a `NOT VALID` check | Rollback | Checks are off while rows are stored |
| An index function that relies on `search_path` | Rollback | Use the owner's path for such tables |
| `DELETE` on a published table without a key | Rollback | A temporary replica identity |
| A dropped view or function | The reason had no name | Compare inventories after the stamp differs |

All six silent faults are things that `pg_dump` omits, so comparing two dumps would have passed. The
test found them through `pg_shdepend`, `pg_trigger` and explicit expectations, and by running the
application's statements again after the move.

## Finding a dump's changes

The first version hashed every table's contents under the freeze, and copied each changed table
again: 2.6 s for pgbench at scale 2. On a table of 20,000 rows, hashing the contents takes 67 ms and
hashing `ctid` and `xmin` takes 7.6 ms.

Hashing contents by bucket would also cover tables without a key, but needs three such scans in
sequence, so it was not built. A dump now copies the rows with a recent `xmin`. The target then has a
superset of the source's keys, so equal counts prove that no row was deleted, and only unequal counts
make the source send its key hashes.
