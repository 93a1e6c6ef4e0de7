# runbook-8: Old disks of all instances of a server were served silently

**Found by** the `runbook` tester, a model. After earlier copies of all three data directories were put back, a read
returned an overwritten value, and `status` had no problem.

**Cause.** Patroni promotes at each start, and the agent allowed every new timeline of a server that `up` starts to lack commits.

**Fix.** A promotion that the supervisor approved with a synchronous quorum must have every reported position, or the server is
quarantined. The supervisor already recorded that approval, as `tenantshift.fenced_timeline`.

An asynchronous promotion may lose commits by design, but not if every instance has restarted with data and none is ahead. The supervisor
waits up to 4 s for instances that are starting, and records that as `tenantshift.compared_timeline`, which the agent treats likewise.

After `accept-rollback`, a missing copy's route stayed on the old timeline, and `status` said that PgBouncer could not confirm
the primary. It now names the route.

**Cost.** Restoring a backup on such a server needs `server accept-rollback`. So does an asynchronous promotion that lost reported commits,
if all instances restart before an agent has served it.

**No fix** exists for a forced promotion, or an asynchronous one while an instance is absent or empty. Old disks then have the same contents as
standbys that lagged when their primary was lost, which must be promoted unattended.

**Test.** tests/postgres/recovery/test_old_disks_of_all_instances.py.

**Outcome.** `up` [no longer starts](../../design/durability.md) an asynchronous server.
