# refix-2: After a catalog rollback, `catalog restore` omitted the backup's windows

**Found by** the tester of the catalog and library fixes, a model. The catalog had gone back to a time with cleared windows.

**Cause.** The fix of tools-1 respects an empty record, and a rebuild kept that record, although it forgets unpins and uncordons.

**Fix.** A rebuild deletes an empty record.

**Cost.** After a rebuild, a backup from before `region windows --clear` brings its windows back, like its pins.

**Test.** `test_backup_restores_windows_after_a_rollback_to_cleared_ones` in tests/unit/orchestrator/test_old_catalogs.py.
