# ci-1: A clone lost its WAL before its slot existed

**Found by** the `ci` tester, a model. A test failed 2 of 54 runs, because a standby was cloned twice.

**Cause.** Patroni's leader created the slot after another clone's checkpoint had removed the WAL.

**Fix.** The supervisor creates the slot before `pg_basebackup`, which uses it. The old test now reads the log
only from its fault on.

**Test.** `test_clone_that_precedes_its_slot_can_stream` in tests/postgres/instance/test_clones.py.
