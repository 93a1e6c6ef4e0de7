# recheck-2: A tenant whose OIDs span millions did not move

**Found by** the `recheck` tester, a model. The move of 1,000 tables to a new server rolled back after three restores.

**Cause.** The fix of [drivers-5](../objects/drivers-5-reassigned-table-oid.md) skipped at most a million OIDs, and then restored inside the
tenant's range.

**Fix.** If the skip would exceed that limit, or the restore after a skip has a former OID, the target reserves the former OIDs:
it inserts a placeholder for each into the new database's `pg_class`, restores, and deletes them before the verification. PostgreSQL
assigns no OID that the catalog has. So a second restore always suffices, and no move is refused for its OIDs. An interrupted import's
database is dropped with its placeholders.

**Rejected.** A higher limit: the time grows with the range, which can be billions. Reserving without any skip: the skip lets tenants
with adjacent OIDs share a template.

**Cost.** In those cases only, two statements, and a dead row in `pg_class` for each former OID until the next vacuum.

**Test.** `test_tenant_whose_oids_span_millions_moves` in tests/postgres/transfer/test_relation_oids.py.
