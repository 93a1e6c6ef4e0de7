# dashboard-13: An open page omits a new region

Found by a model that tested the dashboard.

**Symptom.** The page said "live", and its search denied that region's tenants.

**Cause.** The regions were listed once.

**Fix.** They are listed at every poll. The first attempt sent the later requests to a region named `null`; the test
showed that.

**Cost and remainder.** One more request every 2 s. The orchestrator that serves the page learns of a region at its
restart.

**Test.** `tests/operator/test_dashboard.py`: `test_region_that_is_added_later_is_shown`.
