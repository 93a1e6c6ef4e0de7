# A key with an implicit cast could not move under writes

**Found by** a model that looked for other effects of [a tenant's casts](../objects/pgcheck-1-cast-to-json.md). The move rolled back with
`operator is not unique: kind pg_catalog.= kind`.

**Cause.** With an implicit cast from an enum to `text`, the operators of `anyenum` and of `text` match equally well.

**Fix.** Such a column is compared inside an array, which uses its element's operator class. An untyped literal would select the
cast, and the target would run it as a superuser.

**Cost.** A lookup of changed rows can use only the key's other columns in an index.

**Test.** The case `implicit_cast_of_key` in tests/postgres/objects/test_ordinary_schemas.py.
