# clients-8: An abandoned cancel request ends PgBouncer

Found by a model that tested the clients.

**Symptom.** A client closed the connection of its cancel request. PgBouncer exited with "bad client state: 0", and
every tenant of the shard lost its connections. The supervisor exited too.

**Cause.** PgBouncer 1.18.0 and 1.19.0 free such a client, but leave the connection that forwards its request pointing
to it. The end of that connection frees it again. 1.19.1 has the fix, but Debian 12 has 1.18.0.

**Fix.** The supervisor restarts a PgBouncer that exits. And on those versions the watchdog, which
[traps the request](../../design/cancelled-commits.md), now fails its `send`. PgBouncer then closes both connections in the same
step, so the faulty state never exists. Versions 1.19.1 to 1.24 exit on that failure instead, and keep the old answer.

PgBouncer then no longer reserves the backend for the request. So, while PgBouncer is stopped in the call, the watchdog
records how many bytes each connection to that server has been given. The supervisor holds the backend's connection, and
delivers the request only if the count is unchanged. That does not depend on time, so a request that waits over a second,
as in a burst, is no longer dropped. One whose client has disconnected is delivered too.

The same change ends four faults of the trap that a second model found. Each request searched all of PgBouncer's sockets,
and a burst starved the leases (apps-1). A request that waited over a second was dropped (apps-3), or reached another
client's statement (apps-2). And a cutover ended a backend that PgBouncer had reserved, at which 1.18 exits (apps-7).

| Rejected | Why |
|---|---|
| Hide the client's end of file from PgBouncer | Nothing outside PgBouncer identifies the request's socket if it uses TLS. |
| `tcpi_last_data_sent` instead of the counts | Its resolution is a clock tick, in which another client's statement can start. |
| One `sock_diag` dump for the counts | It took 13 ms with 100 connections, and stops the shard. The filter traps `connect` instead, to learn the descriptors. |

Holding a connection drops its packets, so a client that repeated its request without a pause kept the reply out for 30 s.
A statement is now not held again until TCP has had time to retransmit.

**Cost.** Each server connection and each request waits for the watchdog. Requests to a server without standbys also
hold their connection. On those versions, each request logs a warning, and one whose client is still sending, as in a
`COPY`, is dropped.

**Follow-up.** A connection over a Unix socket can be neither identified nor held. For such a server without standbys, the watchdog now
delivers the request itself while PgBouncer is stopped in the call, and then fails the `send`. That stops the shard until the server answers,
or for 1 s. The first attempt used `send`, which the watchdog's own filter stopped forever. See tests/postgres/pgbouncer/test_cancellation_faults.py.

**Remainder.** A server on a Unix socket keeps the old answer and the exit if it has standbys, and for 30 s after such a timeout.
So does a PgBouncer without the interception. Before 1.21, PgBouncer also exits if the request's client or
the backend sends data while PgBouncer is still connecting to forward the request.

**Tests.** `tests/postgres/pgbouncer/test_cancellation.py`: `test_pgbouncer_survives_abandoned_cancel_requests`, and the tests of
delayed requests and bursts. `tests/postgres/pgbouncer/test_login_isolation.py`: `test_pgbouncer_is_restarted`.

**Outcome.** The [gateway](../../design/gateway-control-plane.md) has replaced PgBouncer.
