# dashboard-15: A late reply closes another confirmation

Found by a model that tested the dashboard.

**Symptom.** After Back, the first request applied, and its reply closed the second dialog.

**Cause.** All actions share one dialog, and a reply closed it unconditionally.

**Fix.** The dialog cannot be left while its request is in flight, and a reply affects only its own action.

**Cost and remainder.** The dialog can stay for the request's timeout of 30 s.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_confirmation_stays_open_until_its_reply`.
