# runbook-2: `declare-lost` reported a live tenant as deleted

**Found by** the `runbook` tester, a model. After `catalog restore`, it said "acme is lost" of a tenant that had moved after the backup.

**Cause.** The report read the tenant index, which during a recovery is empty, or from a backup or an old disk.

**Fix.** During a recovery, the report omits the tenants that another server has active. It has `is_provisional`, and the
command says that the server's tenants are unknown.

**Cost.** One inventory request to each server, during a recovery.

**Test.** tests/faults/test_loss_during_recovery.py.
