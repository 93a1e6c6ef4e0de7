# recovery-9: lost tenant copy deleted

- Found by: the recovery tester, a model.
- Symptom: After `declare-lost`, an earlier move deleted a tenant's last copy.
- Cause: The tombstone was taken for a deletion.
- Fix: Such moves are marked first, and keep their copy. A deletion that was already deferred is not undone.
- Test: `tests/unit/orchestrator/test_last_copies.py`.
