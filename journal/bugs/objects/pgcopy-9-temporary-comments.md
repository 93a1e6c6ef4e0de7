# A temporary table's comment rolled moves back

Found by a model that tested PostgreSQL copies.

- **Cause:** The stamp counted it, and the fence dropped it.
- **Fix:** The stamp ignores temporary comments and statistics.
- **Cost:** None known.
- **Test:** `test_exact_copies.py`.
