# A rewrite during a slot's creation broke its stream

Found by the differential test, after a model added concurrent `VACUUM FULL` to it.

**Symptom.** A streamed move rolled back with `could not map filenumber ... to relation OID`.

**Cause.** PostgreSQL does not note the catalog changes of a transaction that writes during the first phase of a slot's
creation, and then decodes as if it had aborted. A rename could likewise give changes the wrong table.

**Fix.** If a transaction has changed the catalogs meanwhile, the slot is dropped and created again, up to three times.

**Cost and remainder.** One scan of six catalogs. A tenant that truncates all the time may get no slot, and is scanned.

**Test.** `tests/postgres/transfer/test_change_stream.py`: `test_table_that_is_rewritten_while_the_slot_is_created_is_decoded`.
