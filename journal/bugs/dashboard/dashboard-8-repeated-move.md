# dashboard-8: A drain repeats a cancelled move

Found by a model that tested the dashboard.

**Symptom.** The dialog said "The tenant stays".

**Cause.** The text ignored the move's operation.

**Fix.** The dialog names the open operation that can move the tenant again.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_controls_of_a_copying_move_state_their_true_effect`.
