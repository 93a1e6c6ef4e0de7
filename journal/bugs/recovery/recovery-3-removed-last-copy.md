# recovery-3: removed last copy

- Found by: the recovery tester, a model.
- Symptom: `server remove` accepted a server with a last copy.
- Cause: It checked only placements and workflows.
- Fix: It also checks open repairs and the server's inventory.
- Test: `tests/unit/orchestrator/test_last_copies.py`.
