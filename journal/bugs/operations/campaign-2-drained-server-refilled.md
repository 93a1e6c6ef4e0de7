# campaign-2: drained server refilled

- Found by: the campaign tester, a model.
- Symptom: An open rebuild refilled a server that `drain` had reported as safe to erase (also dashboard-1).
- Cause: Only rebuilds were checked against open rebuilds.
- Fix: Such a drain is refused, or ends as cancelled if the rebuild came later.
- Test: `tests/simulation/operations/test_erasure_safety.py`.
