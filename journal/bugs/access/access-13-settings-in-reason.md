# access-13: a rollback's reason had the values of settings

- **Found by** the access tester, a model.
- **Symptom.** A secret appeared in logs and webhooks.
- **Cause.** `check_properties` formatted all settings of the database.
- **Fix.** It names the settings that differ. So does the comparison of roles.
- **Test.** `tests/postgres/transfer/test_interference.py`, `tests/unit/postgres/test_role_conflicts.py`.
