# ci-14: The object tests gave a dry run only 5 s

**Found by** a model, from four failures of `test_move_is_refused` in two concurrent runs, during a disk stall at load average 90.

**Cause.** The tests were wrong. They sent the dry run with the client that samples a fleet under faults, and so asserted a speed that no document
promises. Such a dry run creates and drops a database, which takes about 2 s.

**Fix.** They wait 180 s, like every other step. The assertions are unchanged.

**Test.** `get_blocked_reason` in tests/postgres/objects/databases.py.
