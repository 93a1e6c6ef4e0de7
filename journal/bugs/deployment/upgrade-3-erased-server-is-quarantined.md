# upgrade-3: A drained PostgreSQL server was quarantined after its erasure

Found by the tester of the operator's tools, a model. It was a regression of the fix for recovery-8.

**Symptom.** After `drain` and an erasure, `up` failed for a server with standbys, and so did a campaign whose agents restarted.

**Cause.** A reported generation above the catalog's counted as proof of an old catalog. A PostgreSQL ledger's generation also
encodes its timeline and incarnation, and advances without the control plane.

**Fix.** For PostgreSQL, only the count within the timeline is compared, and not at all if the server has confirmed this boot of
the catalog.

**Second fix.** A takeover during an outage of the control plane, followed by a restart of the catalog while the server was erased, still
caused a quarantine. The catalog now stores a usage report of each generation, and one without tenants counts as proof.

**Cost and remainder.** One catalog write after each failover. If no report of the last generation reached the catalog, the server still needs
`server accept-rollback`. An old catalog, with an unmounted disk that got tenants in that generation, has the same records, and must wait.

**Test.** The tests of an erased PostgreSQL server in `tests/unit/replication/test_promotions.py`. The remainder is an expected failure.

**Outcome.** Closed with further evidence: an agent reports the position at which it last stopped serving a ledger without tenants.
If that is the latest reported position, no catalog can lack a tenant of it. See `tests/postgres/recovery/test_erased_server.py`.
