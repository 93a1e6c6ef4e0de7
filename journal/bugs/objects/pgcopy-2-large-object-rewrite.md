# VACUUM FULL during a dump emptied large objects

Found by a model that tested PostgreSQL copies.

- **Cause:** Table versions omitted the catalogs, and shifted rows kept their hashes.
- **Fix:** Versions cover the three copied catalogs.
- **Cost:** A rewritten catalog is copied again.
- **Test:** `test_exact_copies.py`.
