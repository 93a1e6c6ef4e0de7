# ci-15: A PgBouncer outlived its supervisor, and kept the port

**Found by** a model, from two failures in tests/postgres/failover/test_partitions.py. An earlier test had killed the supervisor just as it started PgBouncer again.
No later PgBouncer could listen, and the orphan got no routes.

**Cause.** The supervisor died before its new watchdog had a parent-death signal. The watchdog read the queued request, started PgBouncer, and exited
at the closed channel, before that child had its own signal.

**Fix.** The watchdog kills its child when it exits. A SIGKILL of any parent before its child's `prctl` had the same effect. So PgBouncer, PostgreSQL's programs,
Patroni and etcd start only if their parent's PID is still the expected one after that call. The watchdog sees its supervisor's death at the channel.

**Cost.** One start of `/bin/sh` for each of those children but etcd.

**Test.** tests/unit/pgbouncer/test_watchdog_exit.py and tests/unit/runtime/test_parent_death.py.
