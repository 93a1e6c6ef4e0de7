# recovery-2: A disk from before a catalog rebuild overwrites the catalog

Found by a model that tested the recovery tools.

**Symptom.** After a point-in-time recovery, a deleted tenant was live again, and one that had arrived later got
404.

**Cause.** Any other catalog identity on a server counted as proof that the catalog was old. The rebuild then
trusted the old disk.

**Fix.** A recovery records the revision at which each server adopted its identity. Revisions continue across
recoveries, so a lower one is an old disk: it adopts the identity again, and is fenced and repaired like any
other. A rebuild also keeps a placement whose server has never had the copy, as `missing_copy`.

**Second fix.** If the catalog and a server were both old, a deleted tenant still returned, because only those two disks recorded the
deletion. Up to three other servers now record it before it finishes. A rebuild gives no route to [that server's](witness-1-deletion-removes-a-namesake.md) old copy, and
the repair fences and keeps it. The same record lets a rebuild delete a retired copy of that tenant, which had blocked a drain (journal 39).

**Cost and remainder.** A deletion takes one more round trip, or 2 s if no witness answers. One optional field in a ledger record. A tenant
that was restored on purpose together with the catalog now needs `server revive-copy`. The tenant can still return if no other
server with tenants stored the deletion, or all of those have lost or pruned it. Every disk is then as if the tenant had never been deleted.
A catalog that an earlier release rebuilt lacks the revision of adoption until its next rebuild.

**Failed attempt.** A deletion that waits for a witness did not finish while the other servers with tenants were down, although its data was
already erased, and its open workflow kept the name in use. Three simulated scenarios blocked there. It also left a region with one such
server unprotected, so it was reverted.

**Test.** `tests/unit/orchestrator/test_old_catalogs.py`, `tests/unit/orchestrator/test_witnesses.py`.
`test_old_catalog_confirms_no_creation_or_move` now stops the witnesses during its deletion, because it needs an undetected rollback.

**Outcome.** A deletion without a witness now has an unknown outcome, and is delivered to one later. See [identities](../../design/identities.md).
