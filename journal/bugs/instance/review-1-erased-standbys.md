# review-1: A healed partition erased intact standbys

**Found by** the `review` tester, a model. Both standbys were erased at once.

**Cause.** Two observations, 25 s apart, counted as proof of missing WAL.

**Fix.** The primary must show that the segment is gone or that the standby has diverged, or the standby must
fail to replay received WAL for a second timeout. The supervisor stops PostgreSQL and probes again before it
erases.

**Test.** `test_standby_that_is_slow_to_reconnect_is_not_erased` in tests/postgres/instance/test_clones.py.
