# core-11: An unreadable sector is not repaired

Found by a model that tested the stand-in's core.

**Symptom.** A table stayed unreadable, and its move rolled back with an internal error.

**Cause.** Only the scrub took EIO for damage.

**Fix.** Every reader does, and also EUCLEAN, EBADMSG and ENODATA. A sender returns no bytes for such a range, so the
receiver's mismatch makes it verify and repair the table.

**Second fix.** With one replica, such an error marks nothing as corrupt, because it may be temporary, so `audit` did not name it.
The member now remembers the file. `audit` reads it again, and names it unless that succeeds.

**Cost.** `audit` reads those files. A restarted member knows them after the next request or scrub.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`: `test_unreadable_sector_is_repaired`,
`test_audit_names_an_unreadable_table_of_a_single_member`.
