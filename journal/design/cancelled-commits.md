# A cancelled commit through PgBouncer

A cancel request that arrives while a commit waits for the synchronous standbys ends the wait. PostgreSQL
reports success with a warning, and a promotion then loses the write. The lease only limited that to 3 s.
`test_cancellation.py` stops the WAL senders, cancels, kills the primary and promotes: before this change
the client had success and the new primary had no row, for `COMMIT` and for autocommit.

| Option | Result |
|---|---|
| Relay every reply, and close the connection on the warning | 68% of stock throughput with HAProxy only forwarding. `client_min_messages = error` also hides the warning. |
| Accept clients in the supervisor and look at the first packet | Not built. PgBouncer cannot be handed a socket, so this is a relay too; and libpq 17 encrypts its cancel requests. |
| `[peers]` | Not built. PgBouncer forwards only keys that it did not issue, and 1.18 lacks it. No setting drops cancel requests. |
| `sockmap` | Not built. Needs `CAP_BPF`. |
| A preloaded library that blocks `SIGINT` during a commit | Not built. It needs a compiled file and a restart on every adopted server. |
| `pg_terminate_backend` instead of the cancellation | Safe, but every cancelled query would lose its session. |
| Cancel only if the backend has no transaction ID | It can write and start its commit between the check and the signal. |
| **Trap the request with seccomp, and hold that one connection until a quorum confirms** | Built. |

PgBouncer 1.18 to 1.26 forwards a request as one unencrypted `send` of 16 bytes. The watchdog's seccomp filter
stops sends of that length, and gives the request and its socket to the supervisor. That holds the backend's
connection, delivers the request, and asks the agents to wait for the statement's end and then commit. A
confirmation releases the connection, and anything else closes it. A PgBouncer that encrypted the request
would bypass the filter and fail `test_cancellation.py`.

| `experiments/cancel_relay.py`: `pgbench -c4`, seven alternating runs, load average 40 | `-S`, median tps | Range | `SELECT 42;` |
|---|---|---|---|
| Stock PgBouncer 1.18 | 11,321 | 10,991-13,953 | 13,491 |
| Managed | 11,464 | 11,079-12,724 | 5,901 |
| Stock, with HAProxy behind it | 7,680 | 6,517-8,168 | 9,202 |

The last column is the worst case: without TLS, each of those queries is itself a send of 16 bytes, and waits
for the watchdog. Cancelling `pg_sleep` took 5-11 ms. A longer hold adds a TCP retransmission, about 200 ms.
With the final delivery path, at load average 60: 8,958 stock, 8,801 managed, 6,336 relayed, and 11-21 ms.

## Holding one connection

| Option | Result |
|---|---|
| Keep PgBouncer stopped until the confirmation | Stops every tenant for a synchronous commit, at any client's request |
| `SO_RCVLOWAT` | The socket becomes readable when the primary dies, which is the case that matters |
| A socket filter that drops everything | `EPERM` for an unprivileged process on the kernel that was tested |
| `IP_MINTTL` | Works unprivileged, but not against a neighbour that sends a TTL of 255 |
| **A `TCP_MD5SIG` key that the server lacks** | Works unprivileged. It also stops PgBouncer's packets to the server. |

The first plan was to confirm right after the signal. But a backend that waits for the rows of a `COPY` defers
the cancellation, and then meets it in its commit. So the agent waits until the backend is idle, or waits for
its client without a transaction ID. One that waits for its client after a write is disconnected after 5 s.

The request was first delivered on PgBouncer's own connection, which stayed open until the server answered. But
PgBouncer 1.18 exits with "bad client state" if `KILL`, or the request's client, ends a request in that state;
a paused primary and an expired lease did that before this change too. So the supervisor delivers on a new
connection, and ends PgBouncer's as soon as the hold is in place or a `KILL` is due. The watchdog ends it after 1 s.
That still left the client time to disconnect: see [clients-8](../bugs/pgbouncer/clients-8-pgbouncer-exit.md).

## Other sessions

Holding the connection was not enough. A cancelled wait also makes the commit visible, and the lease kept
other clients on that primary for up to 2.5 s. With the WAL senders stopped, a second client repeated the insert with
`ON CONFLICT DO NOTHING`. That writes nothing, so it succeeded without a quorum, and the promotion lost the row. The
steps cause each other: a stall, a client's timeout, its cancel request, a retry and a failover.

So the request is now delivered only after an agent has committed, and has then seen that the backend waits for no
standby. That adds one synchronous commit. Without an answer the connection is closed, and the request is delivered only
if the lease is then renewed. Delivering it one lease later regardless was tried first: in a partition, a direct client of the
cut-off primary read the row 244 times before it vanished. Holding all of the tenant's connections was not built: it stalls them for a retransmission at each
request, and misses the other PgBouncers.

## What remains

A commit that starts between that check and the signal is visible before its quorum, although its own client waits.
Losing it takes a primary that fails within the same milliseconds. Only code inside the backend closes that.

`pg_cancel_backend` and `statement_timeout` signal the backend inside the server. The timeout looked
negligible, because PostgreSQL disables it before the commit. But one that has just fired stays pending: of
3,564 successful autocommit inserts that each took about their 1 ms timeout, 309 skipped the wait. Only the
warning shows that, so it needs the relay or code inside the backend.

That code can be Python. In `experiments/commit_callback.py`, PL/Python registers a transaction callback through `ctypes`, which blocks
`SIGINT` from the start of a commit to its end. On PostgreSQL 15:

| | Stock | With the callback |
|---|---|---|
| Visible without a standby after a cancel request or `pg_cancel_backend` | Yes | No |
| Successful inserts near a 1 ms `statement_timeout` that skipped the wait | 167 of 1,728 | 0 of 1,707 |
| Visible after `pg_terminate_backend` | Yes | Yes |
| Fastest of 20 logins, and the backend's private memory | 6 ms, 1.1 MiB | 29 ms, 8.8 MiB |

It was not adopted, because each session must call that function. Before version 17, PostgreSQL runs no SQL at a direct client's login. From 17 it would take a
login event trigger and an untrusted language in every tenant's database, and PL/Python on every server. A target without it would fail each login, and the callback
depends on the server's internal symbols. `COMMIT PREPARED` waits before any callback. A seccomp filter on the server's `kill` was not built: it cannot recall a signal that is already pending.
