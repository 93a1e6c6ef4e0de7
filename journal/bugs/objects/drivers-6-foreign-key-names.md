# drivers-6: Two unnamed foreign keys to a partitioned table never moved

**Found by** the tester of clients, a model. The restore failed with `constraint "c_id_fkey2" for relation "c" already exists`.

**Cause.** The first key generates a name for each referenced partition. With a partition that is newer than the second key,
it takes that key's name.

**Fix.** If a table has a foreign key whose name ends with a digit, the children get temporary names right after their key.
The end of the script restores them, as before.

**Cost.** One more statement for each such key.

**Test.** The case `foreign_key_with_the_next_generated_name` in tests/postgres/objects/test_ordinary_schemas.py.
