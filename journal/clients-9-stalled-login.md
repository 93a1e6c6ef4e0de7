# clients-9

- Found by: the tester of the area `clients`, a model.
- Symptom: A stalled login kept a moved tenant disabled for 60 s.
- Cause: ENABLE waited for every login.
- Fix: Such TCP logins are ended after 0.5 s.
- Test: None yet. The tester's script passes.
