# ops-3: "Add an orchestrator" cannot finish

Found by a model that tested the operator's tools.

**Symptom.** `up` and `restart` timed out with "has members that are not healthy".

**Cause.** They asked the new orchestrator, to which members on other hosts send no heartbeats before their own
restart.

**Fix.** After 5 s they ask every orchestrator, and one healthy view suffices. If this host's processes had outdated
addresses when the command began, its own members being healthy and in sync suffices too; the command then warns
instead of reporting health. That covers a replaced sole orchestrator, and an agent that cannot reach a replaced
instance.

**Second fix.** Until every host had restarted, the new orchestrator reported servers as unavailable, and its moves waited. A heartbeat's
reply now lists the orchestrators with a live lease. Members and agents also use those, for as long as they are listed.

**Cost and remainder.** A few addresses in each reply. A member whose orchestrators are all gone has nobody to ask, and needs its restart.
App servers and PgBouncer's sidecars still use only their flags.

**Test.** `tests/operator/test_fleet_edits.py`: `test_hosts_restart_in_turn_after_the_orchestrators_change`,
`test_new_orchestrator_reaches_a_server_before_its_host_restarts`. Also `tests/unit/replication/test_heartbeat_retries.py`.
