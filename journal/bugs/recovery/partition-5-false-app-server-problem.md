# partition-5: `status` reported a healthy app server as stopped

**Found by** the `partition` tester, a model. With `feed = false`, an app server changed its orchestrator, and the new one restarted.

**Cause.** Orchestrators keep their subscribers in memory. Until the next refresh, only the first one's overdue entry remained.

**Fix.** After each refresh, the router also reports to the other orchestrators, and retries those that do not answer. The false
report is still possible while no orchestrator that has received the latest one is running and reachable.

**Cost.** One request for each other orchestrator and refresh, and at most one a second to an unreachable one, after a short backoff.

**Test.** tests/unit/orchestrator/test_app_server_health.py, with an expected failure for the remainder.

**Outcome.** A missing poll is evidence only if every orchestrator has been listening for a whole poll interval. Each one now reports how long
it has, a silent one counts as 0 s, and otherwise the state is reported as unknown. The expected failure is an ordinary test.
