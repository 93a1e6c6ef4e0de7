# review-3: the last copy was dropped on the ledger's evidence alone

- **Found by** the design review, a model.
- **Symptom.** The target's database was dropped from outside. The move succeeded, and dropped the source's copy.
- **Cause.** The confirmation never read `pg_database`. Likewise a deletion dropped whatever had the copy's name, and a takeover every database with the templates' prefix.
- **Fix.** Each rename, and the start of a deletion, records the database's OID. A copy is confirmed only if that database exists, and a database with another OID is not dropped. Only names that agents generate count as templates.
- **Cost.** One query for each confirmation. After a restore under the tenant's name, its earlier copies stay until the operator runs the statement that `status` shows. Copies that an earlier version activated have no OID until they move, so only their existence is checked.
- **Test.** `tests/postgres/transfer/test_copy_identity.py`, `tests/postgres/adoption/test_deletion.py`.
