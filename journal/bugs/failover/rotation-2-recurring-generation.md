# rotation-2: PgBouncer kept a password that a restore had undone

**Found by** a model, as a lead, and reproduced by a tester of finished fixes. After a server was restored and the catalog was lost,
PgBouncer rejected the restored password.

**Cause.** Directories are ordered by generation and snapshot index. The generation recurred, and the index restarted at 0,
so the stored hashes counted as newer.

**Fix.** The index starts at the agent's time in microseconds.

**Cost.** None. Only a recurring generation depends on the clock, which must not be behind that generation's first start.

**Test.** `test_pgbouncer_follows_passwords_after_a_generation_has_recurred` in tests/postgres/failover/test_restarted_counters.py.
The generation depends on which agent takes over, and recurs in about half of the runs.
