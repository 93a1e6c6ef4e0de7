# A downgrade made an infinite interval finite

Found by a model that tested PostgreSQL copies.

- **Cause:** The same bytes are finite before version 17.
- **Fix:** Newer sources send text, which an older target rejects.
- **Cost:** Slower interval columns.
- **Test:** `test_ordinary_schemas.py`: `test_infinite_interval_prevents_a_downgrade`.
