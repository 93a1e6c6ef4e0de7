# dashboard-9: Dialogs omit effects

Found by a model that tested the dashboard.

**Symptom.** Cancel and Resume omitted the rollbacks, the remaining cordon and further conversions.

**Cause.** One text served every kind of operation.

**Fix.** Drains and rebuilds have their own.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_uncordon_states_its_true_effect`.
