# campaign-3: a retried conversion erased an unmanaged database

- **Found by** the campaign tester, a model.
- **Symptom.** A database created after a failed hook was erased by the retry.
- **Cause.** The check was skipped once the conversion had started.
- **Fix.** The check runs directly before every run of the hook. It is still skipped if PostgreSQL refuses the connection or has lost the agents' schema.
- **Test.** `tests/postgres/test_interference.py`.
