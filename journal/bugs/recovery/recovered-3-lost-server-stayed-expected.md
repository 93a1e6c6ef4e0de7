# recovered-3: After a catalog loss, `declare-lost` did not end the other servers' outage

**Found by** the tester of the recovery fixes, a model. It is a regression of [ledger-1](ledger-1-catalog-loss-releases-a-hold.md).

**Symptom.** The catalog and one server were lost, and the others restarted. After `catalog restore` and `server declare-lost`, their
tenants got 503 until `region resume --forget-absent-servers`.

**Cause.** Members stored only a count of servers. The catalog compared it with its own, so a removed server stayed absent. The same
comparison let a newly added server count for an unknown one, which released the held copies.

**Fix.** Members also store a digest of the servers' names. A server that is added, removed or declared lost before the resume
counts only if it makes the digest match.

**Rejected.** Lowering the count at each removal. A backup may list a server that an unknown one has replaced since.

**Cost.** One optional field in the assignment, and three in the region's record. `--forget-absent-servers` is still needed without a matching
digest: after a second loss before the resume, or if a server that was down during a removal stores the earlier count and no backup lists the removed one.

**Not covered.** The digest has names, not incarnations. A server that was added before the catalog saw any member's count is counted as before.

**Test.** `tests/unit/orchestrator/test_absent_servers.py`, with an expected failure for each of those four cases.

**Outcome.** A roster of random IDs replaces the digest, and all four expected failures pass. Only a removal that every other server missed still needs `--forget-absent-servers`. See [identities](../../design/identities.md).
