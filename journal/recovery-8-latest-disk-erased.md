# recovery-8: A server erases its latest disk after running with an empty directory

Found by a model that tested the recovery tools.

**Symptom.** The catalog and a single member started empty. `catalog restore` dropped the member's tenant, and
its real directory was erased when it returned.

**Cause.** A rebuild dropped placements without a copy. The catalog then counted no tenant there, and made the
disk with the lower log position erasable.

**Fix.** An orchestrator that has kept running refuses the empty directory, because it remembers a generation
that the catalog lacks. Otherwise a restored placement stays, as `missing_copy`, unless its server has been
rebuilt or has a record of the copy. The real disk is then quarantined, and `accept-rollback` serves it. Without
a backup, a server on which this catalog has never had a copy continues from the returning disk, which starts a
rebuild.

**Cost and remainder.** If every orchestrator has restarted too, the logs of two initializations of one
incarnation cannot be told apart. With several members, the real directories serve if they all return together, after
`accept-rollback` ([runbook-1](runbook-1-all-members-restored.md)). One that returns alone is overwritten by the serving members.
Preventing that needs an identity of the initialization in the WAL's header and in each replication message, which was not built.
Until a restore or the disk's return, the tenants get 404.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`. The remainder is an expected failure.
