# campaign-11

- Found by: the tester of the area `campaign`, a model.
- Symptom: No tenant could return after a rebuild that kept the data.
- Cause: A new incarnation forgot which roles it had disabled.
- Fix: Those rows are kept.
- Test: `tests/postgres/access/test_revocations.py`: `test_tenant_with_its_own_role_returns_after_a_rebuild_that_keeps_the_data`.
