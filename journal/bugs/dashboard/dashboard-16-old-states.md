# dashboard-16: Stopped work is shown as running

Found by a model that tested the dashboard.

**Symptom.** A move from a dead server was "copying", a drain of paused moves had a finish time, and a cancelled
rebuild was "filling".

**Cause.** A move's `waiting_for` had only what its source reported. A paused move counted as running. A finished
operation keeps its last steps.

**Fix.** `waiting_for` names an unavailable server. An operation whose open moves are all paused has no finish time, and names that as its bottleneck. Calling it `blocked` failed: that state outlasted a resume by 0.5 s. The page marks a finished operation's unfinished steps as stopped.

**Cost and remainder.** None.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_controls_of_a_copying_move_state_their_true_effect`.
Also `test_confirmation_is_checked_again`.
