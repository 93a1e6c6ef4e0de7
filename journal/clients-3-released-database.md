# clients-3

- Found by: the tester of the area `clients`, a model.
- Symptom: A stale router wrote to a released database.
- Cause: A release ended no session.
- Fix: It ends the sessions that hold the routers' advisory lock. PgBouncer with both sidecars paused is not covered.
- Test: None yet. The tester's script passes.
