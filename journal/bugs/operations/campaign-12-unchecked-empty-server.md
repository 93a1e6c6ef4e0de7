# campaign-12: unchecked empty server

- Found by: the campaign tester, a model.
- Symptom: The health hook skipped broken servers.
- Cause: Only servers with tenants were checked.
- Fix: Empty servers are checked too.
- Test: `tests/simulation/operations/test_erasure_safety.py`.
