# runbook-6: The data API answered 404 to a write that a trigger skipped

Found by the `runbook` tester, a model. It is a remainder of [trace-4](trace-4-delete-answers-404.md).

**Symptom.** With a `BEFORE` trigger that returns NULL, a PUT or DELETE of an existing row got 404, or 412 with the right ETag.

**Cause.** An empty `RETURNING` counted as a missing row.

**Fix.** A DELETE also looks whether the row remains. A skipped write with a precondition is rolled back, and gets 409. Any other
has committed in the same round trip, and the trigger may have stored the change elsewhere, so it gets 504. Both name the cause.

**Cost.** One more index lookup for each DELETE.

**Test.** `test_write_that_a_trigger_skips_is_not_a_missing_row` in `tests/postgres/router/test_data_api.py`.
