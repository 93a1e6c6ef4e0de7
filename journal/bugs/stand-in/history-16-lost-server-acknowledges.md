# history-16: a server that was declared lost acknowledged writes

- **Found by** the history tester, a model.
- **Symptom.** The server was only cut off from the orchestrators. Its tenant was created again elsewhere, and an app server with a cached route wrote to the lost one.
- **Cause.** The name was free as soon as the catalog had deleted the tenant.
- **Fix.** Creating or adopting that name gets 503 until every app server that polls for routes has applied the deletion.
- **Cost.** With `feed = false`, the name is unusable for up to `refresh_interval_s`.
- **Remainder.** A router that no reachable orchestrator hears from, or that has not refreshed yet, still writes to the deleted tenant, or to the old copy of one that was revived elsewhere. A server and a router that are cut off together see exactly an outage of the control plane, during which they must keep serving. So no protocol can stop them, and the runbook requires stopping the members.
- **Rerun.** The original case, with a wait for the name, holds: the name was free after about 2 minutes, and the next write went to the new server. The lost server still acknowledged a write during that wait, and also after it if the app server was cut off too. Both are the remainder.
- **Test.** `tests/faults/test_lost_server_routes.py`.

**Outcome.** Closed: `declare-lost` needs a fence or a power-off, and the wait for the name is deleted. See [fencing](../../design/fencing-before-discarding.md) and `tests/unit/orchestrator/test_fencing.py`.
