# history-8: The rollback of a sole member is silent after an outage of the orchestrators

Found by a model that checked histories of requests.

**Symptom.** A disk lacked 20 s of acknowledged writes, and its server served the old values.

**Cause.** Only heartbeats told the catalog which position a server had committed.

**Fix.** A server with one member returns its position with each write, and routers report the latest with their
next poll of the feed. A promotion waits until its orchestrator has run for a second. A report that comes after
the promotion quarantines the server, unless an operator has accepted that loss.

**Cost and remainder.** Such a server starts up to a second later, and the data token can now cause its
quarantine. It serves the old values until a late report arrives. If the routers have restarted too, no process
remembers the writes.

**Test.** `tests/unit/orchestrator/test_router_positions.py`, `tests/faults/test_forgotten_handoff.py`.
 The remainder is an expected failure.
