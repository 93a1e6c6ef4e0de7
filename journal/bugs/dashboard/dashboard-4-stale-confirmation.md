# dashboard-4: A confirmation cancels a rebuild that it never named

Found by a model that tested the dashboard.

**Symptom.** A rebuild started while the dialog of an uncordon was open, and the confirmation cancelled it.

**Cause.** The preview was loaded once.

**Fix.** The click loads the preview again. If it has a new warning, nothing is sent and the page asks again.

**Cost and remainder.** One more round of reads for each confirmation.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_confirmation_is_checked_again`.
