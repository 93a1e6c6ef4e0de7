# dashboard-7: A paused move keeps copying

Found by a model that tested the dashboard.

**Symptom.** The dialog said "The copy stops".

**Cause.** A pause only defers the cutover, as docs/operations.md says.

**Fix.** The dialog states that.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_controls_of_a_copying_move_state_their_true_effect`.
