# upgrade-1: An upgraded agent could not read its ledger

Found by the tester of the operator's tools, a model.

**Symptom.** After an upgrade, a PostgreSQL server that had failed over or restarted never served again:
`pruned_revision=N covers the record`.

**Cause.** The earlier version logged an empty `FloorsPruned` at each repair pass. This version refuses such a
repetition, and `read_ledger` ran that check on the stored log.

**Fix.** A PostgreSQL server stores only accepted records, so its log is replayed without checks. A stand-in log also
has refused records, and is still checked; skipping this repetition there changes no copy or floor.

**Cost.** None.

**Test.** `tests/unit/postgres/test_ledger_replay.py`.
