# Running a tenant's code without superuser rights

## Problem

The agents are superusers. In 0.1.0 a tenant's function logged `current_user = postgres` on both
servers. Much less than a write is needed to run it:

| Action | Evaluates |
|---|---|
| Planning any query on a table | The constant parts of index, statistics and partition expressions; a range's `subtype_diff` |
| Reading a value, even a literal | Domain checks |
| `COPY FROM` | Checks, generated columns, partition keys, and the constant parts of an index that is not even ready |
| `pg_get_partition_constraintdef` | The constant parts of the partition key. We took it for a pure catalog function until a test failed. |
| Naming a table or sequence | Anything, because the tenant can swap it for a view |

## Options

| Option | Verdict |
|---|---|
| `SET ROLE`, `SET SESSION AUTHORIZATION` | No boundary: a function resets them. |
| A real login | Not built. The agent has no tenant's password, and `pg_hba.conf` need not admit a role of its own. A role that reads every row also needs `pg_read_all_data`, which exposes password hashes. |
| A `SECURITY DEFINER` function | The role cannot be reset. But the code can leave settings, deferred triggers and held cursors for the superuser's commit. |
| The same, inside a savepoint that is rolled back | Chosen for reads. Only prepared statements survive, so the superuser executes none in that session. |
| A security-restricted operation | Chosen for writes. `REINDEX` and `ANALYZE` are such operations. Any other statement runs inside the `ANALYZE` of a one-row temporary table. |
| Evaluate nothing | Chosen for the bulk of the data: `COPY table TO` has no plan, and the target's catalogs are adjusted so that `COPY FROM` has no expression. |

The owner cannot read a table with forced row security, and may itself be a superuser. Then an
unprivileged role reads through a superuser's temporary view: privileges are checked as the view's
owner, but expressions run as the reader. The view does not
[block the application's DDL](../bugs/transfer/postgres-catalog-writes.md).

A security-restricted operation still allows DDL on the owner's tables, such as a new check for the
next `COPY`. So each one is bracketed by the session's counters of catalog writes, and a difference
rolls the move back. So does a write to another table, which would leave rows that the source lacks.

Two rights still leaked between a database's roles. Every superuser's table with an expression index
was lent to a function's owner, whose own index function could then read it. And one role's function could replace the prepared statement that
another role executed next, so plans are reused only if a single role reads.

Lending fewer tables only narrowed that leak, and the source's views were granted to `PUBLIC`, which
had the same effect. Now a view has one reader, and a superuser's table is lent only to a role without
rights or members, one table at a time. Meanwhile the tenant's functions are `SECURITY DEFINER`, so
they keep their owner's rights and get none on the table.

## Limits

- These writes need a superuser. An agent without one [uses a login on the target](postgres-restricted-copies.md).
- A table that a superuser owns, with a column type in a schema that `PUBLIC` cannot use,
  is read as that superuser, provided that no other role owns a function.
- An index is built under one role's settings. If a wrongly `IMMUTABLE` function saw other settings,
  they are recorded nowhere, so no copy could reproduce its entries. A move
  [refuses an index that disagrees](../bugs/transfer/postgres-irreproducible-indexes.md) with those settings.
