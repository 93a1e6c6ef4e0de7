# pgcopy-7: Temporary views filled the source's lock table

Found by a model that tested PostgreSQL copies.

**Symptom.** After a move of 2,000 tables of a superuser, other tenants got `out of shared memory`, and the views
stayed.

**Cause.** The end of a session drops its temporary objects in one transaction, with four locks for each view.

**Fix.** Only the first 100 views depend on the session's schema. A rollback drops the others in batches, also on an
agent that took over, and so does the next export.

**Cost and remainder.** A revived copy keeps those views until its next move. Dropping them before the session closes
was rejected, because a killed agent cannot.

**Test.** `tests/postgres/objects/test_source_resources.py`:
`test_rollback_drops_more_read_views_than_the_lock_table_holds`.
