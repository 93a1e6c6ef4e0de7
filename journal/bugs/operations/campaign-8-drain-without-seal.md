# campaign-8: drain without seal

- Found by: the campaign tester, a model.
- Symptom: `drain` succeeded beside an unmanaged database.
- Cause: A stored state was trusted.
- Fix: Each drain seals again, so the server must be running.
- Test: `tests/simulation/operations/test_erasure_safety.py`.
