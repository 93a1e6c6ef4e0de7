# extended-1: A restarted orchestrator answered that no server has the capacity

**Found by** `test_random_commands_keep_every_promise`, 150 ms after an orchestrator's start. A model reproduced it in the simulation.

**Symptom.** For about a second after an orchestrator's start, `tenant create` got a final refusal.

**Cause.** Heartbeats are kept only in memory, and a server without one counts as unavailable. For the same reason, a creation or an adoption
on a named server failed, `--dry-run` reported a blocker, a rebuild stored an order and a `max_draining` that ignored live servers, `server set` and `uncordon`
returned before the server's answer, and `server remove` and `declare-lost` skipped their checks of a running server.

**Fix.** These requests wait for the servers' first heartbeats, as `rebalance` already did. A creation that only an unavailable server
could take gets a retryable error that names it, and the CLI repeats it. Moves and drains already wait for their servers.

**Cost.** If a server is down, such a request waits until the heartbeat timeout has passed since the orchestrator connected to the catalog: 3.5 s up to 1,000 members.

**Test.** `tests/unit/orchestrator/test_first_heartbeats.py`.
