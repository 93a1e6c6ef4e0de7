# Unique indexes changed their order

Found by a model that tested PostgreSQL copies.

- **Cause:** Parallel builds overtook a non-ASCII statement.
- **Fix:** A table's later indexes stay in the script too.
- **Cost:** Less parallelism.
- **Test:** `test_exact_copies.py`.
