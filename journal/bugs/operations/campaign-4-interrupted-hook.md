# campaign-4: interrupted hook

- Found by: the campaign tester, a model.
- Symptom: A killed hook counted as successful.
- Cause: Any new incarnation was taken as proof.
- Fix: The operation records the hook's success, and otherwise runs it again.
- Test: `tests/simulation/operations/test_erasure_safety.py`.
