# A differential test of PostgreSQL moves

## Problem

Over a thousand PostgreSQL tests passed while moves returned wrong answers. They compared dumps and
digests, as the product does, so they shared [its blind spots](postgres-row-verification.md).

## Design

A seed gives a schema, database settings, roles, writes and a strategy. One copy of that database is
moved under the writes, and another never moves. They are then compared by behaviour: the outcome of each
write, queries with index scans forced on and off, statements that must fail, logins and `amcheck`.

- Each writer owns its own objects. A serial replay on the reference is then equivalent, and needs no
  record of the commit order.
- The reference stays on the source's version, so a change between versions counts as a difference.
- The tenant's functions write a marker file if they find themselves running as a superuser.
- Writers keep their PgBouncer connections, and a type OID that changes under one is a difference.
- Some seeds run DDL during the move.

## Results

| Version | Seeds | Result |
|---|---|---|
| 0.1.0 | 90 | About a dozen kinds of wrong answer: stale type OIDs, statistics of parent tables, `tsquery`, `xml`, `citext` operators, indexes that read a table or a setting, `current_database()`, logins through `PUBLIC`, the order of foreign keys, updates lost through a tenant's cast, and tenant code run as a superuser |
| `ef477de` | 5,338, over 15→15, 15→17 and 17→18 | Every tenant moved, 2,696 by `dump` and 2,642 by `stream`, under 1.4 million writes. No difference. |
| `fd194ab` | 5,393 new ones, over the same pairs | Every tenant moved, 2,665 by `dump` and 2,728 by `stream`, under 2 million writes. No difference. |

The second run had 432 refusals, all "the schema changed during the move" and all on seeds that run DDL:
164 columns, 74 tables, 59 functions, 51 types, 43 default privileges and 41 sequences. The third had 537 of the same
kind: 189 columns, 100 tables, 73 functions, 65 types, 56 sequences and 54 default privileges. Half of its fleets ran one seed
at a time, because a small idle `stream` move scans instead of waiting for a slot while its source drops a database.

A review after the third run [found two more faults](postgres-assumptions.md), in `regtype` values that name a table and in the statistics of
hash indexes on expressions.

## Migrations, interruptions and staged copies

From seed 2,000,000, each writer also runs up to five random migrations on its own tables, and the agents' sessions are terminated, or the agents killed.
`--staged` moves four tenants in one drain. The schemas are compared too. PostgreSQL itself is not restarted, because a writer could not know its last outcome.

At first the disturbances began with the move. On a busy machine nearly all of them then preceded the first copy, and only 1 of 30 moves followed a migration.
Now most wait until the target has the schema. Those first 32 seeds found that a terminated `psql` rolled the move back.

| Versions | Seeds | Writes | Migrations | Interruptions |
|---|---|---|---|---|
| 15→18 | 159 | 296,000 | 452 | 69 |
| 17→18 | 157 | 191,000 | 454 | 62 |
| 15→18, staged | 56 | 191,000 | 270 | 36 |

All 372 moved at the first attempt, on four successive commits. The planned 1,000 were not reached. Four seeds reported a difference, and each was the test's:
two compared privileges that depend on the order of two writers, and in two the target had statistics for an added column, which the source still lacked.
In the last 197 moves, the target made 101 patches, and found no patch 36 times. A quarter of the families have an array constant that prevents one.

Two wrong answers of the same code were found by a review with new inputs, and not by these seeds: a replaced function that only an index's function calls, and
[an attribute of a composite type](following-ddl.md#faults-found-while-building-it).

## What it does not find

It generates only the kinds of object that somebody thought of. A review with new
inputs found five wrong answers and three leaks of rights, which are now cases in
`tests/postgres/objects/`.
