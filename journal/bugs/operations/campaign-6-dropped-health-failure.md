# campaign-6: dropped health failure

- Found by: the campaign tester, a model.
- Symptom: A failed health hook did not pause its campaign.
- Cause: The pause required an unchanged record.
- Fix: It requires only the stage `checking`.
- Test: `tests/simulation/operations/test_erasure_safety.py`.
