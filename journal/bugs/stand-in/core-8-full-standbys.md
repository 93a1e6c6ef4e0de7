# core-8: Full standbys stop reads and drains

Found by a model that tested the stand-in's core.

**Symptom.** With both standbys' disks full, reads got 503 and the drain was blocked.

**Cause.** Only the primary kept half of its WAL in reserve. Clients' writes filled the WAL of a standby that the
majority needed.

**Fix.** A standby reports that only its reserve is left. If the others are no majority, the primary refuses clients'
writes.

**Cost and remainder.** One more field in a standby's reply.

**Test.** `tests/faults/test_member_disks.py`: `test_reads_and_a_drain_continue_when_both_standbys_are_full`.
