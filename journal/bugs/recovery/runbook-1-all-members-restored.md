# runbook-1: A replicated stand-in server could not be restored from backups

Found by the `runbook` tester, a model.

**Symptom.** After all members were restored, none led. `accept-rollback` was refused, so only `declare-lost` was left.

**Cause.** Only a server with one disk is quarantined, and the command required a quarantine.

**Fix.** It is also accepted if every member sends heartbeats, none serves, and one reports that its log was too old for a promotion.
The server must then confirm its records again. Without that, disks that followed an earlier catalog started no recovery.

**It caused a bug,** which the `retest` tester, a model, found (retest-3). Only a sole member checked its ledger before it served,
so a departed tenant's old copy took writes until the repair. Replies now have `has_accepted_rollback`, and each generation begins
with the check while that holds. Until the repair has ended, a failover therefore needs the control plane.

**That was incomplete,** as a model found in the code. The flag was in memory, and came only from the catalog. During an outage of the
control plane, a restarted member promoted itself and served unchecked. The primary now passes the flag to its standbys, and nobody
promotes itself while any member reports it. A self-promotion needs a member that has followed a primary since its start, so nothing is stored.
Withholding autonomy was tried first, and failed: members that are all present need none.

**Rejected.** A quarantine at each such refusal would offer the command while the member with the latest data is only stopped.

**Test.** `tests/unit/orchestrator/test_restored_members.py`.
