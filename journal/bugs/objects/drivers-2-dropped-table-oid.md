# drivers-2: The `regclass` value of a dropped table looked like corruption

**Found by** the tester of clients, a model. A move rolled back with different row hashes, and a retry passed.

**Cause.** Such a value travels as a number. If a relation of the import has that OID, the target prints its name.

**Fix.** The rollback stays, because the value would name the wrong table. Its reason now names the column and this cause.

**Cost.** The move needs a retry, or those values must be deleted.

**Test.** `test_stored_oid_of_a_dropped_table_never_names_another_one` in tests/postgres/objects/test_stored_differences.py.
