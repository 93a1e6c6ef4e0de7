# history-6

- Found by: the tester of the area `history`, a model.
- Symptom: A cancelled COMMIT succeeded and was lost.
- Cause: The cancellation ended the wait for standbys.
- Fix: See cancelled-commits.md.
- Test: `tests/postgres/pgbouncer/test_cancellation.py`.
