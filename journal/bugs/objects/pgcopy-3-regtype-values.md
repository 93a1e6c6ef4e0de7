# Moved regtype values named other tables

Found by a model that tested PostgreSQL copies.

- **Cause:** Type OIDs were permuted after the rows were verified.
- **Fix:** No permutation if regtype is stored.
- **Cost:** Those clients reconnect.
- **Test:** `stored_row_type_oids.sql`.
