# Verifying indexes on functions

A move rebuilds each index. If a function is wrongly `IMMUTABLE`, the target can compute other entries than the source has, and a query's
answer changes. [The earlier check](../bugs/transfer/postgres-irreproducible-indexes.md) had six gaps:

- It sampled large GIN, GiST and BRIN indexes, and skipped NULL keys.
- It compared counts, so two rows could swap their keys.
- It covered only the first snapshot.
- It continued after an error or a timeout, and passed if the planner used another index.
- It ignored built-in casts such as `bytea::text`, whose result depends on a setting.
- Its search for settings missed computed names, views and operators.

## Options

| Option | Result |
|---|---|
| Refuse every function that cannot be proven immutable | Sound, but a cast in a body is enough to fail, so a correct `get_day(timestamptz)` index would be refused. |
| `amcheck` | It has only B-trees before version 18, its Bloom filter can miss an entry, and it needs an extension in the tenant's database. |
| Compare a hash of all keys on both servers | It refuses each upgrade that changes a stemmer, although the rebuilt index is right. It also says nothing about later rows. |
| Look each row up on the source, and refuse what a build cannot reproduce | Chosen, with a proof for plain text wrappers. |

## The design

1. **A call graph** (`code_graph.py`) follows dependencies and names through functions, views, operators, casts, domains and policies. An index is refused in
   advance if it can read a setting that a build cannot have, computes a setting's name or a statement, or needs two paths for one function.
   For every other index, the source's check and the target's build have the same settings.
2. **Each copied row is looked up** by its recomputed key, in every round (`index_queries.py`). Rows with one key share a lookup, and their positions are
   compared. A B-tree or hash index has one entry for each row, so that is exact. A partial index must have exactly the rows of its predicate.
3. **The index must have answered.** Its scan counter must rise. An `ORDER BY` with sorts disabled keeps the planner from preferring a plain index.
   Another index on the same expression may answer instead: no setting hides an index, and a catalog update would hold a transaction ID for the
   whole copy, which blocks every slot's creation. The rebuilt index then equals the one that was verified.
4. **An error, a timeout or a missing operator refuses the move.**
5. **A proof** (`text_functions.py`) covers functions that only pass text to `lower`, `unaccent`, `to_tsvector` with a configuration, and the like.
   Every session computes the same entries for those, so new rows need no lookup, and neither does a large index that is no B-tree.

## Cost

200,000 rows on version 15, one run each on a shared machine. The old check sampled the last two.

| Index | Old | Every row | With the proof | Ten late rows without it |
|---|---|---|---|---|
| B-tree, distinct keys | 1.9 s | 4.5 s | 3.6 s | 15 ms |
| B-tree, 16 keys | 0.9 s | 2.8 s | 2.0 s | 347 ms, before the lookups were filtered by position |
| GIN on a `tsvector` | 3.1 s | 23 s | 0 | 5 ms |
| GIN on trigrams | 3.0 s | Timeout; 6 ms for each lookup | 0 | Not run |

A database without such an index runs only catalog queries. With 700 tables and 700 functions, those that changed took 77 to 79 ms before, and
70 ms now. The first version took 104 to 109 ms, until one regular expression excluded most indexes.

## What failed

- I expected lookups to be linear, and the small tests agreed. A trigram lookup reads long posting lists, so the most common
  index on an `unaccent` wrapper timed out at 200,000 rows and was refused. That is why the proof exists. A large trigram or BRIN index on an
  unproven function still needs an acceptance.
- Failing closed refused a superuser's table under row security, because no role may both read all of its rows and call the function.
  The old check had been failing there silently. The proof covers that case too.
- Lending the owner's path to the functions of table constraints broke a nested call, although no build evaluates those constraints.

## What remains

Two states of the source are not detected:

- A GIN entry in addition to all the right ones, in an operator class without a recheck. No SQL lists the keys of a GIN index, so only a guessed key can be looked up.
  The check guesses the stop words of text search.
- A large index, other than a B-tree, on a proven wrapper that was replaced without a `REINDEX`.

In both, the source's index disagrees with its own expression under the database's settings, and the target's agrees. So the target gives the answer that a
sequential scan gives on the source, which the planner can choose at any time. Stock PostgreSQL makes the same change with no move, in
`REINDEX`, `VACUUM FULL` and `CLUSTER`. Decoding the pages with `pageinspect` would list the keys, but needs a parser for each key type, and races with page splits.

A second reader, a model, checked this argument. The rest of W12 is now [an assumption](../../docs/guarantees.md#what-postgresql-does-without-a-move).
