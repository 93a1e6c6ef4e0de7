# ci-31: The garbage of earlier simulations stalled a test

**Found by** a full test run on a busy machine, once, in `test_concurrent_moves_never_exceed_a_limit`. A model inferred the cause and measured it.

**Cause.** Simulations run with the garbage collector off, so a worker that ran many in a row made no full collection, and grew to 1 GB. The first later
test that allocated much paid for it, here past the catalog's transaction timeout of 10 s. After only 56 simulations, two collections took 2.0 s and 4.1 s of CPU time.

**Fix.** tests/conftest.py collects before each test. `gc.freeze` keeps that cheap. The process then stayed at 154 MB, and no collection took over 0.3 s of CPU time.
No test and no timeout has changed.
