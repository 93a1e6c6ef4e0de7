# history-1: forgotten server

- Found by: the history tester, a model.
- Symptom: An old catalog denied a newer server's tenants.
- Cause: `server add` left no version on other servers.
- Fix: It raises the versions of up to 16 peers, which then expose the old catalog.
- Test: `tests/unit/orchestrator/test_last_copies.py`.
