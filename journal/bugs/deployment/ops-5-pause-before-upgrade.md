# ops-5: The upgrade's `region pause` is refused

Found by a model that tested deployments.

**Symptom.** The previous release answered that the request had an unknown field.

**Cause.** The command encoded the default of `forget_absent_servers`.

**Fix.** `RegionUpdate` omits its defaults.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`.
