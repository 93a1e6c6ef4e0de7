# ci-20: A test's elapsed time omitted a commit

**Found by** a model that read the tests for races. A delay of 0.6 s after `setval` made the test fail.

**Cause.** The test was wrong. It set the sequence from the clock, and read its start time only after that commit. The first write could still use that value,
so a commit of more than 0.25 s counted as a growing lead.

**Fix.** It reads the start time first. The assertions are unchanged.

**Test.** `test_sessions_do_not_increase_the_lead_over_the_clock` in tests/postgres/router/test_lsn_sequence.py.
