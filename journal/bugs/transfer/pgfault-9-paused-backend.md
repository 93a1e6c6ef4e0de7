# pgfault-9: a paused backend kept its tenant frozen

- **Found by** the pgfault tester, a model.
- **Symptom.** A tenant could not write until the backend resumed.
- **Cause.** The fence waited for sessions to exit without a deadline.
- **Fix.** After half of `max_write_pause_ms` the attempt fails and names the pids.
- **Test.** `tests/postgres/transfer/test_interference.py`.
