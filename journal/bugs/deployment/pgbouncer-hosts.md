# An additional orchestrator moves PgBouncers

Found by a model that read the journal and the documents.

**Symptom.** A new host with an orchestrator changed the hosts of existing PgBouncers, and so tenants' connection URLs.

**Cause.** PgBouncers take turns on the hosts that have an orchestrator. Each host computes that from the fleet file
alone.

**Fix.** `up` refuses such a change, and names the new host's key `pgbouncer = false`, which keeps the assignment.

**Test.** `tests/unit/launcher/test_deployment.py`: `test_additional_orchestrator_moves_no_pgbouncer`.
