# sequence-2: A replaced catalog made intact members erase their tenants

Found by the `sequence` tester, a model.

**Symptom.** A rebuilt server was reimaged, an empty catalog registered it with `incarnation=1` again, and it got tenants. When
the earlier catalog's disk returned, all members erased them.

**Cause.** `erasable_incarnation` was compared with an incarnation that another catalog had numbered.

**Fix.** The record and the assignment name the catalog identity that ended that incarnation. A disk that has tenants and follows
a later identity is not erased, and `status` says to start the catalog with its latest disk or an empty one. PostgreSQL's agents
give the same advice, instead of telling the operator to drop the databases.

The members must be stopped first. The `retest` tester, a model, found that PostgreSQL's recovery stayed open otherwise
(retest-4), probably because running agents report the replaced catalog's incarnation to the new one.
`tests/postgres/recovery/test_replaced_catalog.py` follows the corrected advice.

**Rejected.** Requiring an equal identity would stop each member that was absent during a recovery and a rebuild. Lowering the
catalog's incarnation would drop the tenants of the other history, if its disks were only unmounted.

**Cost.** One optional field in two stored records. The server is down until an operator has replaced the catalog.

**Second fix.** A standby could get tenants before a heartbeat's reply gave it the identity. It now stores its ledger's identity when its
incarnation ends.

**Third fix.** Identities are ordered by their wall-clock times, and an earlier release did not record which catalog ended an incarnation.
A disk is now also kept if its [first identity](admin-1-backup-after-a-catalog-recovery.md) is not the record's, which needs no order.
A rebuild of the catalog sets that field too, because it confirms servers.

**Remainder.** If an earlier release wrote both the catalog's record and the member's assignment, neither has such an identity. The disk then
looks like that of a member that was absent during a rebuild, which must be erased.

**Test.** `tests/unit/orchestrator/test_replaced_catalogs.py`.

**Outcome.** Closed: no catalog field makes a member erase a copy any more. See [identities](../../design/identities.md).
