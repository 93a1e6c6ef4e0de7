# record-4: A rebuilt catalog claimed that a tenant had been created again

Found by the `record` tester, a model.

**Symptom.** After a catalog loss, a deletion with an earlier epoch of the same tenant got 412, which tells the client that its
tenant is gone.

**Cause.** Servers do not store a tenant's first epoch, so the rebuild took the current one for it.

**Fix.** The placement also has the lowest possible first epoch, from the recorded deletions. Only an epoch below that gets 412.
One between the two gets 409, with the current epoch. Accepting it was rejected: a delayed request could delete a later tenant.

**Cost.** Such a client must check the tenant and repeat its request.

**Test.** `test_rebuilt_catalog_reports_only_a_proven_recreation` in `tests/unit/orchestrator/test_old_catalogs.py`.
