# ops-2: A catalog on an existing etcd is never rebuilt

Found by a model that tested the operator's tools.

**Symptom.** With 300 tenants, the rebuild restarted every 14 s, and the region answered 503.

**Cause.** etcd accepts 128 operations in a transaction by default, and the catalog uses up to 1,000. The refusal
counted as an unknown outcome.

**Fix.** Reads and writes are nested in groups of 100, which etcd still applies atomically. Conditions cannot be
nested, so their refusal makes the committer halve its batch. No single function has 128. Requiring `--max-txn-ops`
was rejected, because the cluster may not be the operator's to change.

**Cost and remainder.** A large group commit takes up to two refused requests first.

**Test.** `tests/faults/test_existing_etcd.py`: `test_transactions_fit_the_default_operation_limit`.
