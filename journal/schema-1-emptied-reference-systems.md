# schema-1: A geography with an SRID other than 4326 no longer moved

**Found by** the tester of schema fixes, a model. The move rolled back with "Cannot find SRID (4269) in spatial_ref_sys".

**Cause.** The fix of [types-5](types-5-values-of-extensions.md) emptied every table of an extension. The input function of `geography` reads that one.

**Fix.** Only a table whose columns or indexes have a renumbered type is emptied, at no cost.

**Remainder.** A tenant's own SRID, or one in a large materialized view, failed before and still does, because extensions' tables are
loaded last. No fix was attempted. The first case has an expected failure.

**Test.** `test_geography_finds_its_reference_system` in tests/postgres/objects/test_rejected_values.py.
