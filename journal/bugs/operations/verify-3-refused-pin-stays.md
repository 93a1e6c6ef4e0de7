# verify-3: A refused `tenant pin` stays

Found by a model that tested recent fixes.

**Symptom.** The command exited 1, and the tenant was pinned on its new server.

**Cause.** An attempt that timed out kept its pin, and the next attempt restored that as the previous one.

**Fix.** Nothing is stored until the move has ended.

**Test.** `tests/simulation/operations/test_goals.py`.
