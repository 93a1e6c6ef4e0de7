# drivers-3: A partition with its own identity failed each upgrade, after a clean dry run

**Found by** the tester of clients, a model. The partition came from `CREATE TABLE ... (LIKE parent INCLUDING ALL)`.

**Cause.** Since version 17, partitions share their root's identity, so the dump's `ATTACH` or `SET DEFAULT` fails. No check knew that.

**Fix.** It is a feature that only older servers have, so `doctor`, `--dry-run` and the move name the column and the statement to run.
Dropping the partition's sequence silently was rejected: a direct insert would get other values.

**Cost.** The operator must alter the partition before the upgrade.

**Test.** `test_partition_with_its_own_identity_is_named_before_an_upgrade` in tests/postgres/objects/test_ordinary_schemas.py.
