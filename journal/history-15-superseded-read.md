# history-15

- Found by: the tester of the area `history`, a model.
- Symptom: An open library block read a superseded primary.
- Cause: Only its start was confirmed.
- Fix: Its commit is confirmed too. Cost: a round trip, and a quorum wait for reads. The script of history-7 still fails.
- Test: None yet. The tester's script passes.
