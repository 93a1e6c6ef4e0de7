# campaign-10: concurrent rebuilds

- Found by: the campaign tester, a model.
- Symptom: Two equal rebuilds both ran.
- Cause: The checks were outside the transaction.
- Fix: A submission repeats its checks if another rebuild was stored meanwhile.
- Test: `tests/simulation/operations/test_erasure_safety.py`.
