# Following DDL

## Problem

Any schema change rolled a move back. With a migration every 20 s, a tenant above about 2.4 GB never moved, and one deployment would have discarded
every staged copy of a server.

## Options for the target

| Option | Why not |
|---|---|
| Replay the statements, from an event trigger or the WAL | Both need objects in the tenant's database or a parser for all of SQL, and would run the tenant's statements on the target. |
| Generate `ALTER` statements from a difference | It needs a rule for each clause, and each would validate or rewrite rows, which calls the tenant's functions as a superuser. |
| Restore the new schema into another database, and move the files | Files that move between databases are not in the WAL. |
| **Detach the files, patch the empty tables, and attach the files again** | Chosen |

The [template's patch](postgres-templates.md) already drops each object whose dump entry differs, and creates it again. Before it runs, each table that it names
exchanges its files with an empty table, by the catalog updates of `CLUSTER`. So the patch runs exactly as a restore does, with stubs for the tenant's functions.
Afterwards a table gets its heap back if its old columns' types are a prefix of its new ones, and each index gets the file of an old one with the same definition.
The other indexes are suspended, and the round builds them as their owner. An added column gets the source's `attmissingval`.

One mechanism thus covers defaults, constraints, triggers, policies, grants, partitions and added columns. A dropped column or a renamed table costs a copy of that table.

## Two levels on the source

| The change | What continues | Rows that are compared |
|---|---|---|
| Only tables and their parts, views, new functions and new enums | The transfer, with its stream | Those of the affected tables |
| Anything else, or any change while the copy is staged or interrupted | The import, in a new transfer | All |

If no patch exists, or the patched import causes any error before its verification, the target discards it, and the same move copies again.

## Verification

- The round ends with the comparison of the whole inventory, which does not depend on `pg_dump` or the patch.
- The source finds the affected tables in its own catalogs: another file, name, key or replica identity, or another version of a key column.
  Versions also show a change that was reversed, during which the stream's names were misleading. The target adds the tables that it has emptied.
  Both servers hash those whole.
- A table that has only gained columns is hashed whole up to 32 MB. A larger one would take longer than the next migration, so the rows of 64 evenly spaced pages are compared.
  Its rows are physically unchanged on both servers, and the one new fact is the value that old rows show. If the sample differs, the table is compared whole.
  A backfill can update every sampled row, so that value is also compared in both catalogs. A digest of only the added columns would have scanned the whole table.

## A round that outlasts its schema

A long first round reads with an old snapshot and the newest catalogs. A read of a dropped or renamed relation therefore returns no rows, and marks the table for the next round.
Everything that PostgreSQL prints from its newest catalogs is read before the rows, or names relations as the snapshot does.

`ALTER TABLE` needs a lock that the copy holds. The watchdog used to terminate the sessions at once. Letting the migration wait 0.5 s first
broke migrations with a `lock_timeout` of 200 ms, as a test showed. Now it cancels the statement, and the reader repeats it. So each statement's result is buffered, and a large table is read and hashed in parts
without a lock between them. `CREATE INDEX CONCURRENTLY` waits for the snapshot itself, and still ends the transfer if a round lasts over 0.1 s.

## Results

`benchmarks.postgres.migrating_tenant` moves 5 GB from version 15 to 18 on tmpfs, under 200 updates a second. Every 5 s the application creates and drops a table, adds a column
with a default to the largest table, or builds a partial index on it. Each row is one run, whose rows and schema were checked.

| Machine | Migrations | Seconds | Rounds that followed a change | Longest `ALTER TABLE` | Longest write |
|---|---|---|---|---|---|
| 8 quiet cores | None | 50 | | | 100 ms |
| The same | 11 | 59 | 4 | 77 ms | 747 ms |
| 4 cores shared with other tests | 23 | 134 | 4 | 127 ms | 3.6 s |

The longest write includes the wait for the application's own `CREATE INDEX`, which was not measured apart.

## Faults found while building it

- `NOT IN` over the indexes' files had a NULL for a partitioned index. No new index was suspended, and it stayed empty and valid. The inventory cannot see that. `amcheck` in the test did.
- `ALTER TABLE ... OWNER TO`, used as a lock that materialized views accept, gave the detached table a new TOAST table.
- A materialized view that was created again kept its rows, and was not marked as populated.
- The search for roles that only code names ran once in each transfer, because later code used to roll the move back. It now follows each change.
- Dropping and adding an attribute of a composite type changes stored values, and neither the dump nor the tables that use it. A move succeeded with the old values.
  An earlier draft compared every table with such a column, and a refinement for speed lost that. A column's shape now has the versions of all types inside it.
- A `psql` that lost its connection counted as a refusal. The differential test found that in its first ten seeds.

## Limits

The copy starts over after `CREATE EXTENSION`, a new collation, a change to a schema's privileges or to the order of the schema's roles, and after any change in a database with a tablespace.
So it does after a change that drops or alters an object, if an array or record constant contains a `regclass` or the like. At first any such column did that, and 21 of 36 patches in the differential test were refused. Adding a value to an enum copies its tables again.
