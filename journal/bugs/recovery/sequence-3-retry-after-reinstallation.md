# sequence-3: A hook that failed after restarting PostgreSQL was never retried

**Found by** the `sequence` tester, a model. After `resume`, the rebuild stayed `running`, and `status` said
"no pg_hba.conf entry" for `template1`.

**Cause.** Each start of PostgreSQL resets the admission file, and only a new generation admits clients. An agent keeps its
generation during a conversion, so it could not look for tables in `template1` before the retry.

**Fix.** That check adds the database to the admission file. The others stay excluded, because the disk may be an old one.
Ending the generation was rejected: the next one needs a synchronous standby, which the failed hook may have stopped.

**Cost.** Clients can reach `template1` of such a server before an agent has checked its disk.

**Test.** `test_resume_retries_the_hook` in tests/postgres/operations/test_failed_hooks.py. The stand-in driver needed no change:
`test_hook_that_fails_after_an_erasure_is_retried` in tests/faults/test_conversions.py covers it.
