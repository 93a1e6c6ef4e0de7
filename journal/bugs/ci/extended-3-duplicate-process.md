# extended-3: A PostgreSQL instance had two supervisors

**Found by** the extended suite, once. Its logs were not kept, so the cause is a model's inference.

**Cause, inferred.** `up` finds processes by their flags. Linux shows an empty command line during `exec`, even after `Popen` has returned:
in 22 of 400 starts on a busy machine, for up to 14 ms. So `up` could miss a process that had just been started, or that was replacing its program.
The data directory's lock keeps the duplicate from serving. But it waits 30 s for that lock, `down` and `restart` stopped only one of the two,
and `up` failed when the duplicate exited.

**Fix.** Every search waits for a process that has an executable but no command line. A program that takes no lock of the state directory can still
start a duplicate, so the launcher finds the older of two processes, stops both, and continues if its own copy exits beside an older one.

The same search skips a process whose `/proc` entry vanishes, where `psutil.process_iter` could raise as in [ci-10](ci-10-missing-stat-file.md).

**Cost.** None. A search takes half the CPU time, because it reads only a match's parent.

**Test.** `tests/unit/launcher/test_duplicate_processes.py` and `test_up_continues_after_its_duplicate_of_a_running_process_has_exited`.
