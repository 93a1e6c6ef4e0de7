# clients-13

- Found by: the tester of the area `clients`, a model.
- Symptom: With PgBouncer's disk full, a moved tenant stayed paused.
- Cause: The first write came after the handoff.
- Fix: Space is reserved after each write and before each pause.
- Test: None yet. The tester's script passes.
