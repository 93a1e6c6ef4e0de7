# A type change crashed the source

Found by a model that tested PostgreSQL copies.

- **Cause:** A read view without dependencies kept the old column type.
- **Fix:** Each read locks the table and compares the types first.
- **Cost:** One check for each read through a view.
- **Test:** `test_exact_copies.py`.
