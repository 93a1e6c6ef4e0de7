# ci-12: A test's wait for a promotion was cancelled by the standby

**Found by** a model, from one failure of `test_diverged_standby_does_not_confirm_the_first_commit_after_a_promotion` under load.

**Cause.** The test was wrong. Its loop held one snapshot on the standby. When the primary pruned a page, replay waited 30 s and then cancelled the loop.

**Fix.** The loop commits in each iteration. Its assertions and its poll interval are unchanged.

**Test.** tests/postgres/failover/test_diverged_standbys.py.
