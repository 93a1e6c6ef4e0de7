# verify-7: `status` omits a flush that fails on every member

Found by a model that tested the stand-in's and the dashboard's fixes.

**Symptom.** A tenant's writes failed, and `status` said "No problems".

**Cause.** The cause was only the server's `state_reason`.

**Fix.** It is also the problem `flush_failing`.

**Cost and remainder.** None.

**Test.** `tests/faults/test_member_disks.py`: `test_failing_flush_is_a_problem`.
