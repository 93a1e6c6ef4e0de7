# A tenant stayed under its import's name

- **Found by** a model that read the journal.
- **Symptom.** A database with the tenant's name was created on the target between the prepare and the activation. The tenant served as `TENANT.EPOCH.new` until its next move, and `status` was clean.
- **Cause.** An activation must not fail, and nothing renamed the database later.
- **Fix.** `status` lists `database_name_taken`, and the agent renames the database once the name is free, without ending its sessions.
- **Remainder.** Until then `current_database()` differs. PostgreSQL can reserve a name only for a database, and waiting would keep the tenant down.
- **Failed attempt.** The prepare gave the closed import its final name, and a discard took it back. The expected failure in `tests/postgres/known_issues/test_open_bugs.py` then passed. But a target that stalled for 4.6 s after its prepare rolled the move back, because the next cutover attempt found the name taken. Each later batch would have to rename and reopen the import, a kept import would hold the name, and released agents never drop an import that has it. That risks ordinary faults for a rare race, so it was not kept.
- **Rejected.** A placeholder database would cost each move a `CREATE DATABASE` and its files. Renaming the other database needs its sessions ended, and changes data that no tenant owns.
- **Test.** `test_tenant_gets_its_name_once_that_is_free` in `tests/postgres/transfer/test_copy_identity.py`.

**Outcome.** The activation now waits for the name, and so does the unfreeze after an interrupted rename. That trades a wrong `current_database()` for an outage of this tenant, which `status` explains. Reserving the name at the prepare was considered again: identifying the import by OID removes only the first of the failures above, and it adds a commit to every write pause. The periodic rename remains for tenants that an earlier release activated under the wrong name.
