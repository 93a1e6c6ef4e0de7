# core-11: An unreadable sector is not repaired

Found by a model that tested the stand-in's core.

**Symptom.** A table stayed unreadable, and its move rolled back with an internal error.

**Cause.** Only the scrub took EIO for damage.

**Fix.** Every reader does, and also EUCLEAN, EBADMSG and ENODATA. A sender returns no bytes for such a range, so the
receiver's mismatch makes it verify and repair the table.

**Cost and remainder.** With one replica, such an error still marks nothing, because it may be temporary. Only the log
and the request's error name it.

**Test.** `tests/unit/dbserver/test_tenant_isolation.py`: `test_unreadable_sector_is_repaired`.
