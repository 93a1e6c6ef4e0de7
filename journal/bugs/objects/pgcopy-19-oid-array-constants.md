# A patched template kept a dropped table's OID

Found by a model that tested PostgreSQL copies.

- **Cause:** Array constants record no dependency.
- **Fix:** A schema that can have one is restored whole if a patch would drop something.
- **Cost:** Fewer patches.
- **Test:** `test_exact_copies.py`.
