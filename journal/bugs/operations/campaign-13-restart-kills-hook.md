# campaign-13: a hook was killed by its own restart of PostgreSQL

- **Found by** the campaign tester, a model.
- **Symptom.** The hook started again without end.
- **Cause.** A new start time ended the agent's generation, and with it the hook.
- **Fix.** A restart does not end the generation once the conversion has started.
- **Test.** `tests/postgres/transfer/test_interference.py`.
