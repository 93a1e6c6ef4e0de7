# history-18: abandoned deletion

- Found by: the history tester, a model.
- Symptom: A late deletion erased a later tenant of that name (compare dashboard-10, history-3).
- Cause: `epoch` was optional, and abandoned requests were applied.
- Fix: `epoch` is required, and a change on a closed connection is refused. That check misses a pause inside a handler.
- Test: `tests/operator/test_abandoned_requests.py`.
