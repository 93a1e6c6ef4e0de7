# New tenants were placed in a region that was added later

Found by a model that upgraded an application's fleet.

**Symptom.** After the region `eu` was added to a fleet whose servers came from `server add`, `tenant create` placed tenants there. No move can undo that.

**Cause.** The default was the first region of the stored fleet, in which a fleet file's servers precede added ones.

**Fix.** With several regions, `tenant create` and `tenant seed` need a server or `--region`. A stable default, such as the oldest region, was rejected:
it would still decide a tenant's residency without anyone naming it. With `--api-url`, the URL names the region.

**Test.** `test_tenant_is_not_placed_in_a_region_that_was_not_named` in `tests/operator/test_regions.py`.
