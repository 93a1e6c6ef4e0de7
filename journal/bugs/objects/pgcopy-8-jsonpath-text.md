# A moved jsonpath changed its meaning

Found by a model that tested PostgreSQL copies.

- **Cause:** Its text omits parentheses.
- **Fix:** Rows get a round trip, and the inventory hashes constants' bytes.
- **Cost:** Inexact values refuse the move.
- **Test:** `test_exact_copies.py`.
