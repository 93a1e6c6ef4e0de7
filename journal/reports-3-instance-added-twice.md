# reports-3: one PostgreSQL instance could be added as two servers

- **Found by** the reports tester, a model.
- **Symptom.** A second connection string that named another database was accepted, with its own limits.
- **Cause.** The identity was read only from the named database.
- **Fix.** Agents mark their database with the setting `tenantshift.has_ledger`, which every database can read. `server add`, and an agent that finds no schema, read the identity from each marked database.
- **Remainder.** Two names that are added before an agent has served either are not detected.
- **Test.** `tests/postgres/test_copy_identity.py`.
