# pgfault-3: An unsynced clone counted as complete

**Found by** the `pgfault` tester, a model. After a power loss, a healthy standby had an empty table.

**Cause.** `pg_control` was the evidence, but it is not synced last.

**Fix.** A durable marker covers each clone and rewind. Cost: an interrupted or failed rewind needs a clone.

**Test.** `test_clone_that_was_not_synced_is_discarded` in tests/postgres/instance/test_clones.py.
