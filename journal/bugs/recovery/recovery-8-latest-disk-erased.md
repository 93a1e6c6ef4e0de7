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

**Second fix.** With several members, the real directories served only if they all returned together
([runbook-1](runbook-1-all-members-restored.md)). One that returned alone was overwritten, because two initializations of one incarnation
use the same log positions. A ledger's first `LimitsSet` now stores an initialization ID, and members refuse each other's requests
if their IDs differ. A ledger of an earlier release has the empty ID, which also differs from every new one.

Real directories with the higher generation then led without `accept-rollback`, but no rebuild started, so their tenants got 404.
A primary whose ledger follows an earlier catalog than its assignment now begins with the ledger check, which starts one.

**Cost.** One optional field in a ledger record, and about 35 bytes in each request between members. Until a restore or the disks' return,
the tenants get 404. A single real directory is kept but cannot serve, because the server has then lost two disks.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`.
