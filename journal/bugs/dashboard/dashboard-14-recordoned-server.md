# dashboard-14: A drain is said to continue for a server that has left it

Found by a model that tested the dashboard.

**Symptom.** "continues only for a", but the drain was cancelled.

**Cause.** A server that was uncordoned and cordoned again still counted as the drain's.

**Fix.** Only servers that are draining now count.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_uncordon_states_its_true_effect`.
