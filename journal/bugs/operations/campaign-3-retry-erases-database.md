# campaign-3: a retried conversion erased an unmanaged database

- **Found by** the campaign tester, a model. The design review, also a model, found the closed built-in database.
- **Symptom.** A database created after a failed hook was erased by the retry.
- **Cause.** The check was skipped once the conversion had started. It also ignored a closed `postgres` or `template1`.
- **Failed attempt.** The first fix skipped the check after any error, so a restart, a stopped server or an erased schema still hid the database.
- **Fix.** `ConversionCheck` runs directly before every run of the hook, on new sessions, and needs no table of the agents. Without an answer the hook waits, unless the server has not answered since that hook failed. A closed built-in database counts if it has a file of a user's relation.
- **Cost.** A server that someone else has stopped must be started before a retry.
- **Test.** `tests/postgres/operations/test_conversion_checks.py`, `tests/postgres/transfer/test_interference.py`.
