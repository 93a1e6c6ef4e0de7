# ops-1: After a move, the data API logs in as a superuser

Found by two models, which tested the operator's tools and the clients.

**Symptom.** Under load, nearly every PostgreSQL move caused 409 answers that were not retryable. A tenant that only
read got them without limit.

**Cause.** The fix of access-1 lets the bootstrap superuser own an import until its activation. `locate_database` read
`datdba` concurrently with the activation, so a router logged in as that role.

**Fix.** The query reads the role that owns the database whenever it is active.

**Cost and remainder.** None.

**Test.** `tests/postgres/operations/test_rebuild.py`: `test_rebuild_under_data_api_traffic`, which failed before.
