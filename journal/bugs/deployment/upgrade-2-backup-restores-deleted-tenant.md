# upgrade-2: A catalog backup brought back a deleted tenant

Found by the tester of the operator's tools, a model.

**Symptom.** After `catalog restore`, a deleted tenant got 503 and stalled a drain, if its server had been rebuilt and refilled.

**Cause.** A rebuilt server has no record of the deletion. The recovery allowed for that only while the catalog counted no
placement there, but `up` had already recovered the others.

**Fix.** A restored placement is marked until the next recovery, which drops it if its server has a later incarnation than the
backup and no server has a copy.

**Cost.** One optional field of a placement.

**Test.** `test_backup_does_not_restore_a_deleted_tenant_of_a_rebuilt_server` in `tests/unit/orchestrator/test_old_catalogs.py`.
