# dashboard-12: A region that is down blocks the controls

Found by a model that tested the dashboard.

**Symptom.** The healthy part of a two-region operation could not be paused.

**Cause.** The preview failed unless every part answered.

**Fix.** It uses the parts that answer, and warns that nothing changes in the others.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`:
`test_part_of_an_operation_is_paused_while_its_other_region_is_down`.
