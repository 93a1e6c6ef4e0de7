# ci-3: The statement of a client that cancelled and disconnected kept running

**Found by** a test that failed once at load average 130. A model then forced each of the causes below. Which one that run met
is not known.

**Cause.** The supervisor dropped the request in three cases:

- The client disconnected just before the hold. PgBouncer then sends Terminate, whose 5 bytes counted as a later statement.
- No lease renewal committed within 4 s.
- PgBouncer's console did not answer. During a hold that was worse: it ended a later statement on that connection.

The first guess, a limit of 1 s on the request's age, was wrong. [clients-8](../pgbouncer/clients-8-pgbouncer-exit.md) had removed it.

**Fix.** Five bytes are no statement if PgBouncer no longer lists the backend. The length alone does not do, because Sync has it
too, and commits. A request now waits for the console, and for a renewal as long as its primary has a route. Each attempt needs a
renewal of its own, so the quorum is as recent as before.

**Follow-up.** A restart of the supervisor dropped a waiting request. The watchdog now writes each request for a TCP server to a file before its
client gets an answer, and the next supervisor forwards those that are left. See tests/postgres/pgbouncer/test_cancellation_faults.py.

**Cost and remainder.** A waiting request keeps a descriptor and a file, whose creation PgBouncer waits for. The file is not synced, so a power loss
can drop the request. So can a restart, if the server is on a Unix socket. Once PgBouncer has closed a
backend's connection, nothing shows which statement was its last. A late request can end that one, whose client is gone.

**Tests.** In tests/postgres/pgbouncer/test_cancellation.py: `test_statement_ends_if_its_client_disconnects_just_before_the_hold`, the two
after it, and `test_cancel_request_spares_a_later_statement_while_pgbouncer_stalls`.

**Outcome.** With the [gateway](../../design/gateway-data-plane.md), the server ends a dead gateway's statements by itself, so no request is stored.
