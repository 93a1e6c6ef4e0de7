# access-2 and pgfault-8: a lock from another database held a cutover

- **Found by** the access tester, a model.
- **Symptom.** The tenant stayed frozen until that transaction ended.
- **Cause.** The handoff's rename had no `lock_timeout`.
- **Fix.** The rename waits 3 s, and the move then rolls back. Still open: the reason does not name the holder, and the fence and the activation wait without limit.
- **Test.** `tests/postgres/test_interference.py`.
