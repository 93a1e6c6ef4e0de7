# A blocked reason outlived its cause

Found by a model that upgraded an application's fleet.

**Symptom.** `status` kept blaming a dropped database on a server that was already converted, while a replication slot blocked the campaign.
The message named no server, and neither `doctor` nor the dry run had named the database.

**Cause.** A step cleared its blocker after it succeeded. The commit of `drained` closes the drain workflow, so the engine cancelled the
step before that line ran. Any workflow that ends itself could leave a blocker in this way, and the oldest blocker is the one that is shown.

**Fix.** A blocker belongs to the task that set it, and counts only while that task runs. Clearing it on cancellation would have covered only
`report_errors`, and not the blockers that are set directly. The dry run and `doctor` ask each server for the list that its seal checks.

**Test.** `test_blocked_reason_ends_with_its_cause` in `tests/simulation/operations/test_erasure_safety.py`, and
`test_unmanaged_databases_are_never_dropped_or_erased`.
