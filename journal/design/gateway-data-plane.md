# The gateway's data plane

The [control plane](gateway-control-plane.md) finds tenants, leases and login facts. This entry covers the rest:
`src/tenantshift/gateway/data/`. A prototype had shown that Python's cost is acceptable, and four rules: keep a client's backend
instead of guessing from its SQL, never resend a statement, disconnect when state cannot be proven absent, and send a tenant's
clients to one process.

## Which backend a client gets

| Option | Result |
|---|---|
| Any idle backend for each transaction, without a reset, as PgBouncer does | One client reads another's `app.user_id`. Prepared statements need renaming, in every Bind. |
| `DISCARD ALL` after each transaction | A second round trip for each transaction, and no statement stays prepared. |
| **The client's previous backend if it is idle; otherwise the least recently used one, after a reset** | Built, for `transaction`. Without contention there is no reset. A backend has one client between resets, so statements keep their names. |
| Open a new backend rather than reset one | Fewer resets, but idle clients would fill the pool. The pool now grows only to the peak of concurrent transactions, as before. |

The price is contention: with 60 closed-loop clients on 25 backends, nearly every query needs a reset (see the table below).

**Wrong guess: that `session` clients can reuse reset backends.** The first version did, as PgBouncer does. A tester, a model, then showed
six differences from a new connection. The worst: after `REVOKE payroll FROM app`, a new login with `SET role = payroll` still
had that role; a login trigger's refusal was skipped; and the next client used the former one's `dblink` connection. No reset
removes these, so each session now gets a new backend, at about 11 ms of the server's CPU time. That also deleted the gateway's own count
for `CONNECTION LIMIT`. With `transaction`, the memberships are in the pool's key, and a login trigger forces a new backend.

The pool's key is the role's OID and hash, a digest of its settings and memberships, and the startup parameters. Putting those
into the backend's startup packet makes `options` and `RESET` exact. Only `application_name` is set by SQL, because it often contains a process ID.

**Queues.** Pools take turns at a server's limit. Strict turns would replace a backend after each transaction, so a released backend
stays in its pool unless another pool's client has waited 0.1 s longer. A closed backend counts until the server has closed its socket.

**Wrong guess: that `pause_writing` bounds the replies.** It is called once, and pauses only the backend of that moment. A `transaction` client that sent
small queries without reading got a reading backend for each, and its output buffer grew without a limit. Attaching a backend now applies the pause.

## Prepared statements

Each Parse is recorded when the server confirms it, and is sent again before the first message that names it on another backend.
Replaying all at once would cost 0.8 ms for 50 statements at each change, and would fail on a statement whose table is gone.

| Attempt | What failed |
|---|---|
| Forget a statement when its client redefines or closes it | A differential fuzz test against a `session` client found that a duplicate name succeeded. The old definition is now replayed first. A later batch waits for an unanswered replay, which an error can skip. |
| Replay the client's Parse unchanged | After `ALTER COLUMN price TYPE float8`, the server inferred new types while asyncpg used the old ones: 100 was stored as 4.94e-322. |
| Pin and compare the types of a Describe that the client sent | pgjdbc describes only a portal, and read 4636737291354636288 for 100. A dropped and an added column of one type also passed. |
| **A hidden Describe after each named Parse and each replay, comparing names, types and modifiers** | Built. |

A difference ends the session, where PostgreSQL would raise `0A000`. The comparison is pipelined with the execution, so an ordinary
error could deny a write that has happened. Waiting for it first would add a round trip to each replay, and was not built.

A comparison of random pipelines with a direct connection found two more differences:

| Difference | Fix | Rejected |
|---|---|---|
| A Bind behind an unanswered `DEALLOCATE ALL` replayed its statement, and ran. | After such a text, the next replay waits for the earlier replies, with the probe described below. | Waiting before every replay adds a round trip to each. |
| An unnamed Parse that the server skipped made the registry forget the earlier statement. A failed Parse does destroy it, and has the same replies. | Within a batch, a hidden Parse of an empty query comes first. It cannot fail, so its reply shows that the client's was reached. It counts as unanswered, so that limit was doubled. | Keeping the earlier statement would run it after a failed Parse. |

That version recognized a deallocation by the start of a query's text, which was wrong for one that failed or came second.
[Placeholders](session-transfer.md#prepared-statements) have replaced the text, the wait behind a deallocation and the ended session.

## Knowing when a backend is idle

Every Query, FunctionCall and Sync gets one ReadyForQuery, and a backend is idle when the counts are equal, no batch is open and the
status is `I`. The open batch is what [PgBouncer missed](../bugs/pgbouncer/session-2-half-of-a-pipelined-batch.md).

`COPY FROM STDIN` breaks the count. libpq sends a Sync after the Execute, which the server ignores, unless the COPY fails before its
first read, as in a statement trigger. The two cases have the same first replies.

| Option | Result |
|---|---|
| Assume that the Sync was ignored | One reply too many reaches the backend's next client. |
| Assume that it was not | The backend is never idle, and its client blocks each cutover. |
| A probe query with a unique result | It destroys the unnamed statement, and fails in an aborted transaction. |
| **Close a nonexistent portal and Sync, after the client's next Sync** | Built. It changes nothing, and the client's further messages wait for its reply. |

The first version missed a client that sends its data and CopyDone before any Sync. The CopyInResponse then came last, and the backend failed
each later client of its pool. Such copies are counted for each batch, because one count let a skipped COPY hide the next batch's, whose client then hung.

A Query within an unfinished batch also broke the count: after an error, the server skips it and sends no ReadyForQuery, so its client
blocked each cutover. A Sync before the Query would commit the batch, and counting every reply would slow all queries. So the gateway holds
such a Query and sends a probe, which is a Close of a nonexistent portal and a Flush. Either its reply or the error arrives.

## Pauses

The gateway holds a message, and disconnects nobody, because the agent can still call the cutover off. A client that
[uses two connections](../bugs/pgbouncer/pooler-1-dependent-sessions.md) would then wait for itself. Admitting every held client does
not converge, because half of them begin new transactions. So every 50 ms, the gateway admits only those that have not been seen idle in a
transaction during this pause. That set shrinks, and nobody loses a session, as they did before.

## Table OIDs

An import avoids the tenant's former OIDs, but [a later table could get one](../bugs/objects/drivers-5-reassigned-table-oid.md). Ending every client at each move is exact,
and defeats `transaction` pooling. Advancing the counter takes 400 s for 100 million OIDs, and a wraparound undoes it. The gateway sees each
RowDescription, so it ends a client just when an OID that this client saw on an earlier copy appears again, or in a query of `pg_attribute`.

## Cancellation

The order is [the earlier one](cancelled-commits.md), but holding a reply is now a buffer, not a socket filter. The gateway also sees
PostgreSQL's warning after `pg_cancel_backend`, and holds that reply too; `client_min_messages = error` hides the warning.

The supervisor stored waiting requests on disk, to outlast its own death. Instead, each backend has `client_connection_check_interval`, so the
server ends a dead gateway's statements. That check does not run during a wait for the standbys, so it exposes no commit.

libpq 17 reported each TLS cancel request as failed, because the shared TLS transport closed without `close_notify`.

## Cost

These are the first measurements. [A later entry](gateway-speed.md) has the tuning, and `postgres.gateway` has replaced this benchmark.

`python -m benchmarks.postgres.pooled_reads --replica-count 1`, which `benchmarks.postgres.gateway` has since replaced: a real fleet, PostgreSQL 15, loopback without TLS, three alternating runs of 3 s.
pgbench, the server and the proxy shared three cores of a VM whose load average was 110 to 135, so only the ratios of CPU time mean much.

| Queries per CPU-second of the proxy | `session` | `transaction` | PgBouncer 1.18, `transaction` |
|---|---|---|---|
| Simple, 16 clients | 15,600; 15,400; 17,300 | 17,800; 15,500; 16,900 | 25,900; 32,900; 36,200 |
| Extended, 16 clients | 15,400; 14,800; 18,300 | 10,400; 13,800; 12,600 | 29,800; 28,700; 32,000 |
| Simple, 60 clients | 12,900; 9,800; 8,700 | 4,300; 3,100; 3,800 | 14,300; 14,400; 16,800 |
| Mean ms of a query beside two large results | 10.8; 4.3; 7.5 | 3.3; 6.6; 4.6 | 1.1; 1.5; 1.8 |

That is about half of PgBouncer's rate, and misses the target of 60%; the prototype had 66% to 78% on pinned cores. The p99 at 5,000 queries
a second showed only the overload: 85 to 357 ms, against 16 to 43 ms through PgBouncer and 7 to 18 ms directly.
A later series, at a load average of 85 and after the change below, had these medians for the three columns: simple 16,000, 12,600 and 26,800;
extended 14,500, 11,400 and 26,200; 60 clients 13,100, 3,500 and 19,600; beside large results 3.4, 3.9 and 0.9 ms. The noise hides that change's gain.

Without sockets, a simple query takes 3.4 µs of Python with `session`, and 6.5 µs with `transaction`. The prototype took 3.8 and 5.7 µs of user time, with its event loop.
An extended query takes 5.2 and 14.9 µs; it took 5.7 and 17.1 before the messages that concern no statement were skipped. A row takes 0.14 µs.

libuv reads a socket up to 32 times in one iteration, so a connection now yields after any read of 32 KiB. One read can still return 256 KiB.
A smaller one needs a buffered protocol, which adds a call and a copy to every small query, and was not tried.
