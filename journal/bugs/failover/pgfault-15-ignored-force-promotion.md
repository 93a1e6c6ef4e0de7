# pgfault-15: `force-promotion` was ignored

**Found by** the `pgfault` tester, a model. A standby that had missed a promotion was never promoted.

**Cause.** Patroni's election excluded it, so `pre_promote` never ran.

**Fix.** The file also requests a failover, and the promotion skips reserved timelines.

**Test.** `test_forced_promotion_of_a_standby_that_missed_one_takes_a_new_timeline` in
tests/postgres/failover/test_repeated_failures.py.
