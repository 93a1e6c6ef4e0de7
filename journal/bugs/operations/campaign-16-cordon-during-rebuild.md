# campaign-16: A cordon during a rebuild is forgotten

Found by a model that tested campaigns.

**Symptom.** The server became `active` after a cancellation or its conversion.

**Cause.** `cordon` did nothing unless the server was `active`, and a conversion always activated it.

**Fix.** The server records the rebuild that was open at the cordon, which then leaves it cordoned. This covers
a server that is still pending.

**Test.** `tests/simulation/operations/test_goals.py`.
