# history-19: A drain blames capacity while its target is down

Found by a model that checked histories of requests.

**Symptom.** `blocked_reason` advised raising a budget.

**Cause.** The planner did not tell a server that is down from a cordoned one.

**Fix.** The reason of a drain or rebuild starts with the unavailable servers.

**Test.** `tests/simulation/operations/test_goals.py`.
