# dashboard-6: Enter opens another tenant

Found by a model that tested the dashboard.

**Symptom.** `acme` and Enter opened `acme-labs` of an earlier region.

**Cause.** Results were in the order of the regions.

**Fix.** An exact match is first.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard.py`: `test_enter_opens_the_tenant_with_the_exact_name`.
