# pgfault-5: An interrupted erasure blocked every start

**Found by** the `pgfault` tester, a model. The supervisor refused a directory without `pg_control`.

**Cause.** It deleted the directory in place.

**Fix.** `erasure.py` renames it durably first. The original case passes; no test was added.
