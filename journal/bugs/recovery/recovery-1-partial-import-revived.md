# recovery-1: `declare-lost` activated a half-updated import

- **Found by** the recovery tester, a model.
- **Symptom.** After a cutover timed out and the source was lost, the tenant went live without 20,000 of its rows.
- **Cause.** An import stays `prepared` during later rounds, which commit their deletions before their inserts.
- **Fix.** After a prepare, the target marks the import in `tenantshift.partial_imports` for the length of each round. A marked import is not revived. It stays as the closed, unmanaged database `TENANT.EPOCH.part`.
- **Failed attempt.** Refusing alone made the workflow repeat the revival without end, because it never discards a prepared import. The agent now ends that import itself.
- **Cost.** Two statements for each round after a failed cutover. The tenant is lost with its source.
- **Test.** `tests/postgres/transfer/test_partial_imports.py`.
