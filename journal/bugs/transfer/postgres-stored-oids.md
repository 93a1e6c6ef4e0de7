# A stored OID named another object after a move

Found by a model that reviewed the journal and the documents.

**Symptom.** An audit table's `oid` column no longer matched `pg_class`.

**Cause.** The number is copied, and the object gets another.

**Fix.** A row whose `oid` or `oid[]` value identifies a relation, function, type, schema, constraint or role is refused
until the operator accepts `oid:COLUMN`. Translating it would be a guess, because such a column can hold any number.

**Cost and remainder.** One more scan for each such column. Such tenants need that command once.

**Test.** `tests/postgres/objects/test_stored_differences.py`.
