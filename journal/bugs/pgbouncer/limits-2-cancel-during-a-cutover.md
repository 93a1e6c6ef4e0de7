# limits-2: A client that cancels a statement during a cutover is disconnected

**Found by** the `limits` tester, a model. With PgBouncer 1.18 and frequent cancel requests, 6 queries in 16 moves failed with
"server login has been failing". None failed in 32 moves without cancel requests. No loss was seen.

**Cause.** A paused pool closes each new server connection, also that of a cancel request, and counts it as a failed login.
After `RESUME` it disconnects clients until a login succeeds. The request is not delivered either, so its statement keeps running.
PgBouncer 1.18 alone showed both effects in 3 of 3 runs, and no disconnection in 3 runs without a request.

**Fix.** A cancel request bypasses `max_db_connections`, which keeps logins out of a pause, but only up to twice `pool_size`. A cutover now
sets that to 0. The request then waits without a connection, and PgBouncer forwards it when the cutover gives up and resumes.

**Failed.** `server_login_retry = 0` failed in 3 of 3 runs. So did `RECONNECT` before `RESUME`.

**Remainder.** The statement runs until the pause ends. Draining a pool without `PAUSE` would change every cutover, and was not tried.

**Test.** `test_cancelling_clients_stay_connected_during_moves` in tests/postgres/pgbouncer/test_cancellation_faults.py.
`test_cancel_request_ends_a_statement_that_a_pause_waits_for` in tests/postgres/known_issues/test_open_outage_bugs.py shows the remainder.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md), whose pause holds no cancel request. Test: tests/postgres/gateway/test_pauses.py.
