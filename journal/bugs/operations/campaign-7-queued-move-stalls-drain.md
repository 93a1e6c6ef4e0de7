# campaign-7: Another operation's queued move stalls a drain

Found by a model that tested campaigns.

**Symptom.** A drain stayed `running` without a reason while a `move` waited for a stopped target.

**Cause.** Planning treated every queued move as one that will happen.

**Fix.** A drain also plans the tenants whose queued moves wait for a window, a pause or a target that takes no
moves.

**Cost and remainder.** Such a tenant may move twice.

**Test.** `tests/simulation/operations/test_goals.py`.
