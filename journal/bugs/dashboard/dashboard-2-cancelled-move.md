# dashboard-2: A cancelled move is reported as too late

Found by a model that tested the dashboard.

**Symptom.** Cancelling a copying move showed "Too late", although it rolled back.

**Cause.** The reply's phase is still `copying` until the source has confirmed the rollback, and the page took that
for a refusal.

**Fix.** The page accepts `copying`. The move's panel then shows the outcome.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_controls_of_a_copying_move_state_their_true_effect`.
