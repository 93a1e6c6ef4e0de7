# ci-15: A PgBouncer outlived its supervisor, and kept the port

**Found by** a model, from two failures in tests/postgres/test_partitions.py. An earlier test had killed the supervisor just as it started PgBouncer again.
No later PgBouncer could listen, and the orphan got no routes.

**Cause.** The supervisor died before its new watchdog had a parent-death signal. The watchdog read the queued request, started PgBouncer, and exited
at the closed channel, before that child had its own signal.

**Fix.** The watchdog kills its child when it exits. No cost.

**Left.** By reading, a SIGKILL of the watchdog in the milliseconds between that start and the child's `prctl` still leaves an orphan.

**Test.** tests/unit/pgbouncer/test_watchdog_exit.py.
