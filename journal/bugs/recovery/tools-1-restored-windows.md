# tools-1: `catalog restore` brought back maintenance windows that were cleared

**Found by** the tester of the operator's tools, a model. After `region windows --clear` and the restore of an earlier backup, drains waited for the old window.

**Cause.** The restore took an empty list of windows for a catalog that had lost them.

**Fix.** It writes the backup's windows only if the catalog has no record of any, in one transaction.

**Cost.** It caused [refix-2](refix-2-windows-after-a-rollback.md).

**Test.** `test_backup_restores_lost_windows_but_not_cleared_ones` in tests/unit/orchestrator/test_old_catalogs.py.
