# simulation-2: An intact server stays quarantined after a catalog rollback

**Found by** a model's run of simulated schedules, with seed 7408697. A serving member was quarantined for the log position
that it had before its last promotion.

**Cause.** The old catalog took a delayed copy of that promotion's request for an old disk. A newer configuration ends such a
quarantine, but the recovery adopted it without that step.

**Fix.** The recovery and the failover share `set_configuration`. A disk that is really old is refused at its next request.

**Cost.** None.

**Test.** `test_recovery_ends_a_quarantine_that_a_delayed_request_caused_in_an_old_catalog` in tests/unit/replication/test_promotions.py.
