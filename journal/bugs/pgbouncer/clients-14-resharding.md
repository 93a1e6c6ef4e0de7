# clients-14

- Found by: the tester of the area `clients`, a model.
- Symptom: An old password survived a larger `shard_count`.
- Cause: Other shards' stored routes kept their hashes.
- Fix: A sidecar removes them when it starts.
- Test: `tests/postgres/pgbouncer/test_pooler_faults.py`: `test_new_password_applies_after_the_shard_count_has_grown`.
