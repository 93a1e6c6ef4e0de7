# history-11: A stale WAL receiver blocked every promotion

**Found by** the `history` tester, a model. Three running standbys promoted none.

**Cause.** A diverged standby's idle receiver stayed connected to an earlier candidate.

**Fix.** The supervisor ends an idle receiver whose sender differs from `primary_conninfo`.

**Test.** `test_diverged_instance_follows_each_new_candidate` in tests/postgres/failover/test_repeated_failures.py.
