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

## A pass through the system catalogs

Those fixes each covered one object. A second review went through every catalog of PostgreSQL 15 and
17, and asked which of its rows `pg_dump` omits. Against commit `400d067`, 34 of the resulting cases
moved with a silent difference, and one never finished.

| Kind | Cases | Examples | Fix |
|---|---|---|---|
| Altered built-in objects | 10 | A mapping of the `english` configuration, `LEAKPROOF`, a cast's context, a `REVOKE` in `information_schema` | The inventory has each built-in row whose `xmin` is later than `initdb` |
| Altered extension members | 8 | A dictionary's options, a function's owner, a domain's default, an added cast | The inventory has every object catalog, and a hash of each definition that is not dumped |
| Own objects | 3 | A row type's privileges, a pending `DETACH`, the name of a foreign key's child | Two are refused; the names are restored |
| Access that returns | 7 | A member revoked during the move, or after the tenant left a server that kept its roles | Roles are compared in both directions |
| Server objects | 6 | A tablespace grant, the target's `default_tablespace`, a missing preloaded library, a role's security label | Carried or refused |
| `IS_TEMPLATE true` | 1 | The retired database could not be dropped | Refused |

A dropped `public` schema, and a view whose options `pg_dump` reorders, were refused needlessly.
Extension configuration tables, and the dump strategy from 15 to 17, had no fault. PostGIS and
pg_partman moved unchanged in a single trial. `postgis_topology` failed, because its script relies on
the default `search_path` and adds a database setting; it moves now.

- The first plan was to refuse any built-in row with a new `xmin`. But `REINDEX`, a `GRANT` and undoing
  the change all leave a new `xmin`. So the `xmin` only selects the lines, and the target looks for
  a missing line among all of its built-in objects.
- Version 17 made `json` a keyword, and prints it without `pg_catalog.`. Comparing the inventories of
  all bundled extensions on both versions found that, and no other difference.
- Requiring each role's tablespace grants to be equal let one unused grant of a shared owner refuse
  every tenant. Only the tablespaces that the database uses count.
- With `synchronous_standby_names = 'ANY 1 (*)'`, the change stream counted as a synchronous standby
  once it had reported a flush position. Under `*` it now reports none, and its slot keeps its WAL.

## Finding a dump's changes

This design was replaced; see [postgres-row-verification.md](postgres-row-verification.md).

The first version hashed every table's contents under the freeze, and copied each changed table
again: 2.6 s for pgbench at scale 2. On a table of 20,000 rows, hashing the contents takes 67 ms and
hashing `ctid` and `xmin` takes 7.6 ms.

Hashing contents by bucket would also cover tables without a key, but needs three such scans in
sequence, so it was not built. A dump now copies the rows with a recent `xmin`. The target then has a
superset of the source's keys, so equal counts prove that no row was deleted, and only unequal counts
make the source send its key hashes.
