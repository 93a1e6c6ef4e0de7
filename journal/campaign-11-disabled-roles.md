# campaign-11

- Found by: the tester of the area `campaign`, a model.
- Symptom: No tenant could return after a rebuild that kept the data.
- Cause: A new incarnation forgot which roles it had disabled.
- Fix: Those rows are kept.
- Test: None yet. The tester's script passes.
