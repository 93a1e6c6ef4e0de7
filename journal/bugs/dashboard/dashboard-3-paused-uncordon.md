# dashboard-3: An uncordon does not cancel a paused operation

Found by a model that tested the dashboard.

**Symptom.** The dialog said "This cancels", the operation stayed paused, and a later Resume cancelled it.

**Cause.** A paused operation takes no step, so it notices the uncordon only when it is resumed.

**Fix.** The dialog says so, and the dialog of Resume warns of the cancellation.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_uncordon_states_its_true_effect`.
