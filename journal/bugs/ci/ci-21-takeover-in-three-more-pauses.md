# ci-21: Three more tests could lose their paused agent to a takeover

**Found by** a model that lengthened the pauses to 4 s. Two tests failed, and one suspended pytest itself, which no timeout ends.

**Cause.** The tests were wrong, as in [ci-11](ci-11-takeover-before-a-kill.md). The third stopped the standby agent of the source, but paused the target.
After the takeover it found no session, and `psutil.Process(None)` is the calling process.

**Fix.** Each stops the standby of the agent that it pauses. A missing session is now an error. The assertions are unchanged, and pass with such a pause.

**Tests.** `test_dump_copies_only_the_changed_row_of_a_table_with_old_rows`, `test_session_cutover_that_meets_a_long_transaction_resumes_and_keeps_it`
and `test_cutover_waits_for_a_session_that_exits_slowly`.
