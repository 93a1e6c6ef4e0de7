# The speed of a PostgreSQL drain

## Problem

The target is three to five times the speed of `pg_dump | pg_restore`, with a streamed write pause of
at most 250 ms. The result is 2.1 to 2.4 times ([figures](../docs/postgresql-performance.md)).

## Profile

One streamed move of the benchmark's tenant from a template took 5.8 s, command included. This is
from the servers' statement logs, on tmpfs, at a load average of about 33.

| Work | Time |
|---|---|
| `pg_dump --schema-only` | 0.9 s |
| `CREATE DATABASE` | 0.35 s |
| `COPY` out, and in | 0.34 s, 1.42 s |
| Row hashes | 0.34 s on each server |
| `ANALYZE` | 0.30 s |
| Four later rounds | 0.6 s |
| Inside the pause of 200 ms: schema stamp, sequences | 47 ms, 42 ms |

## Changes

These are single measurements on that machine. Changes in one row were measured only together.

| Change | Before | After |
|---|---|---|
| Prepare the schema stamp, and list the ignored relations once | 63 ms | 35 ms |
| Prepare the read of 100 sequences | 7.6 ms | 2.6 ms |
| Check the stamp in a second session, and read 400 sequences at once | pause 171-203 ms | 121-144 ms |
| Store rows in three sessions and larger batches, and read the catalogs during `pg_dump` | move 5.8 s | 4.1 s |
| Build a new schema's indexes in eight sessions, because each build waits for a sync | not measured by itself | |
| Copy the template that the inventory predicts during `pg_dump` | not measured by itself | |

## Wrong guesses

- The estimate was four times, from an earlier measurement of 13 s for each `pg_restore`. Most of
  that was waiting for syncs on a shared disk. On an idle machine it takes 7 s, and a template
  saves much less.
- The parallel restore splits the script, and first repeated every earlier `SET` for the second part.
  That included a `SET ROLE`, so a later `REVOKE` only warned, and a privilege changed silently. The
  comparison with a reference database caught it. The inventory now has those privileges too.

## Not tried

- Building the indexes of large tables after their rows. Storing rows is the largest cost.
- Leaving role names out of the template, for fleets with one owner role for each tenant.
