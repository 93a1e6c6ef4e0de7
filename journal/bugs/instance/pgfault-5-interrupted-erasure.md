# pgfault-5: An interrupted erasure blocked every start

**Found by** the `pgfault` tester, a model. The supervisor refused a directory without `pg_control`.

**Cause.** It deleted the directory in place.

**Fix.** `erasure.py` renames it durably first.

**Test.** `test_supervisor_that_is_killed_during_an_erasure_starts_again` in tests/postgres/instance/test_clones.py.
