# A renamed schema could hide a streamed change

A lead of a model that tested PostgreSQL copies. It was not reproduced on a fleet.

**Symptom.** Reasoned only: the rows of a transaction that is open across `ALTER SCHEMA ... RENAME`, between the slot's
creation and the first snapshot, would be lost.

**Cause.** A decoded change has the names of its own time, and an unknown name is ignored.

**Fix.** The first snapshot must have the schemas that existed before the slot.

**Cost and remainder.** Two catalog queries.

**Test.** `tests/postgres/transfer/test_change_stream.py`: `test_schema_that_is_renamed_before_the_first_snapshot_is_refused`.
