# reports-3: one PostgreSQL instance could be added as two servers

- **Found by** the reports tester, a model.
- **Symptom.** A second connection string that named another database was accepted, with its own limits.
- **Cause.** The identity was read only from the named database.
- **Fix.** Agents mark their database with the setting `tenantshift.has_ledger`, which every database can read. `server add`, and an agent that finds no schema, read the identity from each marked database.
- **Second fix.** Two names in one fleet file both passed, because the mark followed the check. The transaction that creates the ledger now locks `pg_db_role_setting`, fails if another database's mark has changed since the check, and sets its own. It compares `xmin`, because `DROP SCHEMA` leaves a mark. An advisory lock would not do: it applies to one database.
- **Cost.** The second server stays unhealthy, and `status` names the first, until `server declare-lost` removes it. Two ledgers that an earlier release created are not detected.
- **Test.** `tests/postgres/transfer/test_copy_identity.py`.
