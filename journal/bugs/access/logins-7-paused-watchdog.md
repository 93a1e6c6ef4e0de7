# logins-7: A paused watchdog blocks PgBouncer

**Found by** the `logins` tester, a model. With its watchdog paused, PgBouncer hung at its next cancel request or server connection.

**Cause.** The seccomp filter stops those calls until the watchdog answers. Without standbys, no lease expires to replace both.

**Fix.** The supervisor is the watchdog's parent, so `waitid` reports a stop, and it sends `SIGCONT`. Killing a watchdog that misses
a heartbeat was rejected: on a busy host that would disconnect every client of a healthy PgBouncer.

**Cost and remainder.** PgBouncer can wait for 0.25 s. A debugger or a freezer that holds only the watchdog still blocks it, as one
that holds PgBouncer would.

**Test.** `test_paused_watchdog_blocks_no_cancel_request_or_server_connection` in tests/postgres/pgbouncer/test_cancellation.py.

The fix weakened the `watchdog` case of `test_no_transaction_begins_after_the_lease`, which now stops it with ptrace. That case fails
only if both the kill timer and the supervisor's fence are disabled, because either suffices. A second case stops the watchdog before a
renewal, so that the supervisor waits for it, and fails without the timer alone.
