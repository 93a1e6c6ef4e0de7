# history-8: A rollback of one stand-in member is silent if no orchestrator ran (open)

Found by the `history` tester, a model.

**Symptom.** The orchestrators were down during 20 s of writes. The member restarted with its disk from before them, and
served without a quarantine.

**Cause.** Only heartbeats to the orchestrators record a member's position outside its disk.

**Fix.** None was built. Routers are the only other witnesses, and two designs were considered. A router that tells the member
arrives after the new generation has begun, which makes the latest disk look old too. A router that tells the orchestrators
needs every promotion to wait for the routers after an outage, and lets the data token quarantine a server.

**Test.** `test_old_disk_is_refused_if_it_lacks_writes_that_no_orchestrator_saw` in tests/faults/test_forgotten_handoff.py is an
expected failure.
