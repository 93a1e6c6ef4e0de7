# extended-4: A restarted stand-in member exited on a busy host

**Found by** `test_random_commands_keep_every_promise`, once, at load average 95. The member logged that another process used its data directory.

**Cause, inferred by a model.** A killed member's workers hold that lock until they exit. They have a low CPU priority, and one that is starting notices the
member's death only after its imports. The next member waited 5 s.

**Fix.** It waits 30 s, as the supervisors of PostgreSQL and PgBouncer do.

**Cost.** A duplicate member exits 25 s later.

**Test.** `tests/faults/test_slow_worker_exit.py`.
