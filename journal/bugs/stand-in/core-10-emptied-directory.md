# core-10: An emptied primary is neither replaced nor repaired

Found by a model that tested the stand-in's core.

**Symptom.** Reads got 503 for over 60 s, with both standbys intact.

**Cause.** Missing files stalled a primary only before it had first become ready. Its WAL was unlinked too.

**Fix.** Missing files stall it at any time. A member of a server that is not sealed checks its directory every
second, and starts over if that was emptied or replaced.

**Cost and remainder.** A repair on the primary that takes over 2 s now causes a failover, as docs/stand-in.md says.

**Test.** `tests/faults/test_member_disks.py`: `test_primary_whose_directory_is_emptied_is_replaced_and_rejoins`.
