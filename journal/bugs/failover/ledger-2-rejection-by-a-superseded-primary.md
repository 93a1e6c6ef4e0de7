# ledger-2: A superseded primary rejected requests of the data API

Found by a model, as a lead from the code of [trace-4](../router/trace-4-delete-answers-404.md).

**Symptom.** A PUT and a DELETE got a final 409 for a constraint and a trigger that had been dropped on the promoted standby.

**Cause.** Only a success, 404 and 412 waited for the standbys' confirmation. Every other SQL error was returned at once.

**Fix.** Each rejection by PostgreSQL calls `confirm_primary` first, so an old primary gives 503.

**Cost.** Two more round trips and one wait for a standby, for a request that fails anyway.

**Test.** `test_superseded_primary_rejects_no_request` in `tests/postgres/failover/test_partitions.py`.
