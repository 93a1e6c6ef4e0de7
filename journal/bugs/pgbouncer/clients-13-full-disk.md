# clients-13

- Found by: the tester of the area `clients`, a model.
- Symptom: With PgBouncer's disk full, a moved tenant stayed paused.
- Cause: The first write came after the handoff.
- Fix: Space is reserved after each write and before each pause.
- Test: `tests/postgres/pgbouncer/test_pooler_faults.py`: `test_tenant_is_served_after_a_move_while_the_disk_of_pgbouncer_is_full`.
