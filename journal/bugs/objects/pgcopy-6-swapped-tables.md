# Tables that swapped names lost later writes

Found by a model that tested PostgreSQL copies.

- **Cause:** Read views were bound before the first snapshot.
- **Fix:** That snapshot must have the same relations.
- **Cost:** One catalog query.
- **Test:** `test_exact_copies.py`.
