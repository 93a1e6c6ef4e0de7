# history-8: The rollback of a sole member is silent after an outage of the orchestrators

Found by a model that checked histories of requests.

**Symptom.** A disk lacked 20 s of acknowledged writes, and its server served the old values.

**Cause.** Only heartbeats told the catalog which position a server had committed.

**Fix.** A server with one member returns its position with each write, and routers report the latest with their
next poll of the feed. A promotion waits until its orchestrator has run for 2 s. A report that comes after
the promotion quarantines the server, unless an operator has accepted that loss.

**Failed attempt.** With a wait of 1 s, the finder's script still failed 4 of 10 runs: another orchestrator that got the report
stores positions only once a second. With 2 s it passed 16 of 16.

**Cost and remainder.** Such a server starts up to 2 s later, and the data token can now cause its
quarantine. It serves the old values until a late report arrives. If the routers have restarted too, no process
remembers the writes.

**No further fix exists.** Compare a run whose last writes were rolled back with one in which the member crashed before receiving them.
If no surviving process saw their position, every disk and process has the same state in both, and the second must serve. A paused
router's knowledge is as unreachable as a dead one's, so waiting for it would let any dead app server stop a restarted server for good.
Storing each position on a second disk before the acknowledgement is what `replica_count = 3` does.

**Test.** `tests/unit/orchestrator/test_router_positions.py`, `tests/faults/test_forgotten_handoff.py`.
The remainder is an expected failure.

**Outcome.** A router without the feed reported only at its refresh, up to 120 s late, and now does so each second. The test for it had passed only because that router was still in its first poll. The proof for the rest is in [identities](../../design/identities.md).
