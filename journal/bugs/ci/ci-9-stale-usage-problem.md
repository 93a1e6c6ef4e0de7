# ci-9: A former primary's error blocked a refill

**Found by** a full test run. A model traced it in the logs. A rebuild stayed blocked for ten minutes.

**Cause.** An agent counted files after the hook had erased its server. The other agent served the next incarnation, and the first kept reporting
`usage_unknown`, which blocks imports. Problems were cleared only at the end of a generation that had served, so any interrupted takeover could leave one.

**First attempt.** Only a serving agent reported `usage_unknown`. A standby that was absent during an interrupted takeover still blocked imports without end.

**Fix.** An agent clears all of its problems whenever it finds that the other leads, at no cost.

**Test.** tests/postgres/failover/test_agent_problems.py.
