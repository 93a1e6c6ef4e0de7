# upgrade-3: A drained PostgreSQL server was quarantined after its erasure

Found by the tester of the operator's tools, a model. It was a regression of the fix for recovery-8.

**Symptom.** After `drain` and an erasure, `up` failed for a server with standbys, and so did a campaign whose agents restarted.

**Cause.** A reported generation above the catalog's counted as proof of an old catalog. A PostgreSQL ledger's generation also
encodes its timeline and incarnation, and advances without the control plane.

**Fix.** For PostgreSQL, only the count within the timeline is compared, and not at all if the server has confirmed this boot of
the catalog.

**Cost and remainder.** A takeover during an outage of the control plane, followed by a restart of the catalog while the server
is erased, still needs `server accept-rollback`.

**Test.** `test_erased_postgres_server_is_refused_only_if_the_catalog_may_lack_its_tenants` in
`tests/unit/replication/test_promotions.py`.
