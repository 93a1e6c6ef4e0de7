# pgfault-2: A diverged instance blocked every promotion

**Found by** the `pgfault` tester, a model. A second crash left the server without a primary.

**Cause.** With the new timeline's history file, the old primary could not start, so it was no witness.

**Fix.** Each start removes the history files of timelines later than the instance's WAL.

**Test.** `test_diverged_instance_with_the_new_history_file_blocks_no_promotion` in
tests/postgres/failover/test_repeated_failures.py.
