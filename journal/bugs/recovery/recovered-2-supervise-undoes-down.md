# recovered-2: `supervise` could undo a `down` that exited 0

**Found by** the tester of the recovery fixes, a model, in 3 of 22 trials of `down` just after a crash.

**Cause.** The supervisor read the stop marks, and then cleared those of every process that it had decided to keep running. `down` could write them in between.

**Fix.** The supervisor clears no mark. It reads them again after a start, and stops what was marked meanwhile. `down` marks before it lists
the processes, so one of the two sees the other.

**Cost.** Such a process can run for a moment after `down` has returned.

**Test.** `test_down_during_a_restart_by_the_supervisor_holds` in tests/operator/test_supervision.py.
