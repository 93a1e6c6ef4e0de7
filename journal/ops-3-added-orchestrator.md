# ops-3: "Add an orchestrator" cannot finish

Found by a model that tested the operator's tools.

**Symptom.** `up` and `restart` timed out with "has members that are not healthy".

**Cause.** They asked the new orchestrator, to which members on other hosts send no heartbeats before their own
restart.

**Fix.** After 5 s they ask every orchestrator, and one healthy view suffices. If this host's processes had outdated
addresses when the command began, its own members being healthy and in sync suffices too; the command then warns
instead of reporting health. That covers a replaced sole orchestrator, and an agent that cannot reach a replaced
instance.

**Cost and remainder.** Each member's restart takes 5 s longer during such a change. Until every host has restarted,
the new orchestrator reports servers as unavailable, and its moves wait.

**Test.** `tests/operator/test_fleet_edits.py`: `test_hosts_restart_in_turn_after_the_orchestrators_change`.
