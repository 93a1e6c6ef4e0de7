# limits-2: A client that cancels a statement during a cutover is disconnected

**Found by** the `limits` tester, a model. With PgBouncer 1.18 and frequent cancel requests, 6 queries in 16 moves failed with
"server login has been failing". None failed in 32 moves without cancel requests. No loss was seen.

**Cause.** Inferred: `PAUSE` closes the server connection that a cancel request has just opened, which counts as a failed login.

**Open.** No fix was attempted. The README lists it as a known issue.

**Test.** `test_cancelling_clients_stay_connected_during_moves` in tests/postgres/test_open_outage_bugs.py, an expected failure.
