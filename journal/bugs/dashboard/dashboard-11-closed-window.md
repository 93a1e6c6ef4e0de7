# dashboard-11: A preview ignores maintenance windows

Found by a model that tested the dashboard.

**Symptom.** Neither the page nor `--dry-run` said that a drain would wait.

**Cause.** The simulation knows nothing of windows.

**Fix.** The preview's `blocked_reason` is the one that the operation would get.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_preview_names_a_closed_window`.
