# limits-2: A client that cancels a statement during a cutover is disconnected

**Found by** the `limits` tester, a model. With PgBouncer 1.18 and frequent cancel requests, 6 queries in 16 moves failed with
"server login has been failing". None failed in 32 moves without cancel requests. No loss was seen.

**Cause.** A paused pool closes each new server connection, also that of a cancel request, and counts it as a failed login.
After `RESUME` it disconnects clients until a login succeeds. The request is not delivered either, so its statement keeps running.
PgBouncer 1.18 alone showed both effects in 3 of 3 runs, and no disconnection in 3 runs without a request.

**Open.**

- `server_login_retry = 0` failed in 3 of 3 runs. So did `RECONNECT` before `RESUME`.
- By PgBouncer's source, a cancel request bypasses `max_db_connections`, which keeps logins out of a pause.
- Not tried: draining a pool without `PAUSE`, which would change every cutover.

**Test.** `test_cancelling_clients_stay_connected_during_moves` in tests/postgres/test_open_outage_bugs.py, an expected failure.
`test_cancel_request_ends_a_statement_that_a_pause_waits_for` shows the undelivered request, and passes without the pause.
