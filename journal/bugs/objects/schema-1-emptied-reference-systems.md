# schema-1: A geography with an SRID other than 4326 no longer moved

**Found by** the tester of schema fixes, a model. The move rolled back with "Cannot find SRID (4269) in spatial_ref_sys".

**Cause.** The fix of [types-5](types-5-values-of-extensions.md) emptied every table of an extension. The input function of `geography` reads that one.

**Fix.** Only a table whose columns or indexes have a renumbered type is emptied, at no cost.

**Follow-up.** A tenant's own SRID, or one in a large materialized view, had always failed, because extensions' tables are loaded last.
A column of type `geography(Point, SRID)` already needs that row during the restore. So the schema's script inserts the tenant's own rows
after `CREATE EXTENSION`, and its fingerprint covers them. In every round, extensions' tables now precede materialized views and other changes.

**Rejected.** Placeholder rows: a session caches the definition, and could build an index with the wrong ellipsoid.

**Cost.** Each move of a PostGIS database reads the SRIDs once more. Tenants with different reference systems share no template.
A value whose SRID was deleted from `spatial_ref_sys` still rolls the move back, as it fails a restore of its dump.

**Test.** `test_geography_finds_its_reference_system` in tests/postgres/objects/test_rejected_values.py, and the tests after it.
