# ci-18: A test missed the clone that it had to pause

**Found by** a full test run on a busy machine, once. A model traced it in the logs: the clone had finished, and the standby was healthy.

**Cause.** The test was wrong. It polls the process table for the WAL streamer of `pg_basebackup`, which can end between two polls.

**Fix.** If the clone finishes unpaused, the test empties the standby again. The fault and the assertion are unchanged, and still run once.

**Test.** `test_clone_that_was_not_synced_is_discarded` in tests/postgres/instance/test_clones.py.
