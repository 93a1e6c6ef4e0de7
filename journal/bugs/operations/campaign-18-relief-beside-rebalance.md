# campaign-18: An open rebalance disables the relief of file pressure

Found by a model that tested campaigns.

**Symptom.** Writes got 507 while one slow move kept a rebalance open.

**Cause.** No automatic operation started beside any rebalance.

**Fix.** One that only relieves file pressure does.

**Test.** `tests/simulation/operations/test_goals.py`.
