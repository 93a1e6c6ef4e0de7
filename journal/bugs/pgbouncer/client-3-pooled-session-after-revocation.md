# client-3: A role without `CONNECT` gets a pooled session

**Found by** the tester of the clients, a model. 15 s after `REVOKE CONNECT`, a new login through PgBouncer still read the tenant. After
`ALTER ROLE app RENAME TO app_old`, a new role `app` without privileges read it as `app_old`.

**Cause.** PgBouncer admits a client by its password hash, and finds its pool by the role's name. The server checks `CONNECT` only at its own login,
and neither change reconnects a pool.

**Failed attempts,** with PgBouncer 1.18 and a `server_check_query` that calls `has_database_privilege`.

- A query that raises an error changed neither case, even with `server_check_delay = 0`.
- A query that ends its own backend, with that delay, stopped the revoked role. The namesake still read as `app_old`, who keeps `CONNECT`.
  The check then precedes every transaction: the median `SELECT 1` took 176 µs instead of 75 µs, in one run each on a busy machine.

A complete fix needs the agents to report each role's OID and each database's `CONNECT` grants, through groups too, and the supervisor to reconnect
a pool when they change. That was not tried.

**Test.** `test_role_without_connect_gets_no_pooled_session` in tests/postgres/access/test_open_bugs.py is an expected failure.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md), which reads `CONNECT` and the role's OID at each login. Test: tests/postgres/access/test_gateway_logins.py.
