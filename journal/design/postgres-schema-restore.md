# Restoring a PostgreSQL schema exactly

## Problem

Moves reported success while `citext` constraints became case-sensitive, expression indexes returned
wrong rows, pgvector's recall fell from 98% to 37-62%, and foreign keys acted in another order. The
verification could not see any of it:

- It assumed that `pg_dump` reproduces each definition that it writes. The text is the same, but a
  name in it can resolve to another object.
- It hashed rows. No hash covers an index.
- The tests compared two dumps, so they shared the first assumption.

## Indexes

| Option | Result |
|---|---|
| Leave such indexes out of the script, and create them after the load | Not built. Comments, `CLUSTER`, partition attachments and constraints depend on them, and the schema could be verified only at the end. |
| Create all indexes, clear `indisready` on some, then `REINDEX` | Chosen. The template stays complete, the same code can defer a large table's primary key, and PostgreSQL runs `REINDEX` as the table's owner in a security-restricted operation. |

Only B-tree and hash indexes on plain columns with built-in operator classes are filled during the
load. Since version 17, `REINDEX` replaces `search_path`, which breaks a function that calls
`unaccent` without a schema. A function's own `SET search_path` still applies, so the build adds one
to each interpreted function and removes it afterwards.

## Operators

`JOIN USING`, `IS DISTINCT FROM`, `NULLIF`, `CASE` and row comparisons have no syntax for an
operator's schema. One path for the whole restore would change a view that was created without
`citext` in its path. So each entry gets the schemas of the operators on which it depends, from
`pg_depend`, and the inventory compares those dependencies. It also counts the uses of `=`, because
one expression can have it with and without a schema. A query with `GROUP BY` is not counted: version 18
stores a grouped expression once where 17 repeats it.

## Tenant code in DDL

The tables are empty, so the first guess was that a restore evaluates nothing. But it folds constant
calls in generated columns, partition keys, checks and the plan that validates a foreign key, and it
runs domain constraints for partition bounds and array literals.

| Option | Result |
|---|---|
| `SET ROLE` | A function can reset it. |
| Mark each function `SECURITY DEFINER` | It could still change `search_path`, or leave a deferred trigger for the superuser's commit. |
| A second, unprivileged session for some statements | Not built. It needs temporary grants on each schema and a switch of sessions for each `OWNER TO`. |
| Make functions stubs and domain constraints inactive until the script ends | Chosen. Nothing is evaluated, so a function that needs `search_path` or rows cannot fail either. |

A stub returns NULL, which would make `PARTITION BY (id + f())` a constant. In a partition key it
returns a value for integer, time and text types. The schema of PostgreSQL's regression database
restores with stubs on versions 15 and 18, with no difference other than the documented refusals.

## Foreign keys

Their triggers fire in the order of their names, which end with OIDs as text. Creating the keys in
the source's order would fail whenever the target's OIDs gain a digit, so the restored triggers
exchange names instead. Copying the source's names would stop tenants from sharing a template.

## Checks before a drain

Queries find most refusals. An altered extension member leaves no sign when the transaction that
created the extension also altered it, so only a comparison with a new installation finds it. A
trial restore for each tenant would cost as much as the drain. One trial therefore covers all
databases with the same built-in objects and extension members, and a database with neither needs
none. Listing those objects took 0.04 s for the regression database and 0.11 s with PostGIS.

## Wrong guesses

- A path for every entry that depends on an extension's `=` let `intarray`'s `@>` replace the built-in
  one in an older view. Only entries with an implicit form get a path now.
- Unique indexes seemed independent of their order. They are checked in the order of their OIDs, so a
  row that also violated an exclusion constraint got another error code. The script now sorts them.
- `--quote-all-identifiers` makes `pg_dump` miss the default comment on `public`: it writes the default
  and omits its removal.
