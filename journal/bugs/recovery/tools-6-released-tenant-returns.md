# tools-6: A released tenant returns with its data from before a move

**Found by** the tester of the operator's tools, a model. A tenant moved from db-0 to db-1 and was released. The catalog was lost while db-0 was down,
a current backup was restored, and db-0 was recovered to before the move. The old copy was routed and took writes, and `status` and `audit` were clean.

**Cause.** As in the remainder of [witness-1](witness-1-deletion-removes-a-namesake.md): a rebuild accepts only a witness's record of a deletion on the
copy's own server, because epochs can recur. A release stores no such record at all.

**Failed attempts.** Each of these rules made the expected failure pass. Each also dropped a live namesake that was created after
`region resume --forget-absent-servers`, which is worse.

- A rebuild routes no active copy below an epoch that any server has deleted.
- A rebuild routes no active copy below the last epoch of the backup's tombstone.

A witness for a release would not help after a move: the test's deletion has one. A safe rule needs an identity for each tenant, or each of its earlier
servers in the witness's record. Both change the catalog and the ledger, and were not tried.

**Test.** `test_removed_tenant_does_not_return_with_a_disk_from_before_its_move` in tests/unit/orchestrator/test_open_bugs.py is an expected failure.
It uses a deletion, because the simulated servers cannot release a tenant. Both attempts fail
`test_deletion_after_a_move_does_not_remove_a_later_namesake` in tests/unit/orchestrator/test_witnesses.py.

**Outcome.** Deletions and releases now record the tenant's random ID. The tenant returns only if every record of that is gone. See [identities](../../design/identities.md) and `tests/unit/orchestrator/test_witnesses.py`.
