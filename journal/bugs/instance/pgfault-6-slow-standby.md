# pgfault-6: a slow standby held a cutover

- **Found by** the pgfault tester, a model.
- **Symptom.** A tenant could not write for over 3 minutes.
- **Cause.** Each new flush position restarted the standby's timeout.
- **Fix.** A standby that lacks a record for 10 s is disconnected, which costs it a reconnection. A copy whose rename is committing does not count as missing.
- **Test.** `tests/unit/postgres/test_slow_standby.py`.
