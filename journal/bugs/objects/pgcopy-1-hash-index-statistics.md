# Copied statistics of a hash index crashed the target

Found by a model that tested PostgreSQL copies.

- **Cause:** Text values were parsed as the index's int4.
- **Fix:** Only a B-tree's statistics are copied.
- **Cost:** Other indexes' tables are analyzed.
- **Test:** `hash_index_statistics.sql`.
