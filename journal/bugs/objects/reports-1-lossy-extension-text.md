# A move rounded seg values

Found by a model, in the area `reports`.

- **Cause:** Unlisted types' text counted as exact.
- **Fix:** Their values are checked by a round trip.
- **Cost:** Inexact values refuse the move, and such a column is no key.
- **Test:** `test_exact_copies.py`.
