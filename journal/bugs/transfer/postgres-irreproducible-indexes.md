# An index was rebuilt with other entries

Found by a model that reviewed the journal and the documents.

**Symptom.** If writers ran `SET TimeZone`, an index on a wrongly `IMMUTABLE` function found other rows after a move.

**Cause.** The target builds it under the owner's settings, and nothing records those of its writers.

**Fix.** The source looks each key up in its own index under those settings, and refuses a mismatch until the operator
accepts `index:NAME`. `amcheck` would need an extension in the tenant's database.

An index whose function reads `current_database()` is refused too, because an import has another name.

A partial index must also have as many rows as its predicate selects.

A GIN, GiST, SP-GiST or BRIN index must find each row by that row's own key, with `=`, `~=`, `@>` or `&&`, or by all lexemes
of a `tsvector`. That takes quadratic time if many rows match one key, so each key column gets 2 s, and 0.8 ms more for each page that
the scan has passed. One limit for the whole table came first, and missed the newest rows. A `tsvector` index is also searched for
each ASCII letter as a prefix, and for each ASCII stop word of the owner's configuration, which reveals additional entries.
The check turns index scans on, because a database that had disabled them passed it with any entries.

**Cost and remainder.** The first round evaluates such an index twice more. In those four methods, the check misses the rows
that it skips, other additional entries, and operator classes without such an operator. No SQL lists an
index's entries. All methods cover only rows of the first snapshot whose key is not NULL. A check that fails or exceeds its timeout is logged, and the
move continues.

**Test.** `tests/postgres/objects/test_stored_differences.py`.

**Outcome.** The check now [covers every copied row and fails closed](../../design/index-verification.md). Additional GIN entries remain undetected.
