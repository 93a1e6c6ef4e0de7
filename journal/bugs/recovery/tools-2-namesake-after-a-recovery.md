# tools-2: After a catalog recovery, a repeated deletion erased a later tenant of that name

**Found by** the tester of the operator's tools, a model. A tenant was deleted and created again. The catalog then started from an old disk, or from a backup
while that tenant's server was down. The first `DELETE ?epoch=1` was repeated, got 204, and erased the second tenant.

**Cause.** A recovery kept `first_epoch` of any placement that had a server. That was the first tenant's, or 1 for a restored placement.

**Fix.** A placement that a backup adds, or whose epoch a recovery changes, records that epoch as `recovered_epoch`. A deletion or release with a lower one
gets 409. This needs no record of the deletion, which a rebuild can have erased. Raising `first_epoch` was the alternative, but it also decides when a pin
expires and which copies a repair keeps.

**Cost.** After such a recovery, a script that deletes a moved tenant with an epoch from before the move gets 409, and must read the tenant again.
The field is optional, and an earlier release ignores it.

**Test.** `test_repeated_deletion_spares_a_namesake_after_a_recovery` in tests/unit/orchestrator/test_old_catalogs.py.
