# Reads on a superseded PostgreSQL primary

## Confirming each read

With only the standbys cut off and one of them promoted, all three kinds of client read old data
without limit, and the data API also gave wrong 404 answers (`test_partitions.py`).

| Option | Drawback |
|---|---|
| Leases on routes | Depends on clocks, stops all traffic while both agents are down, and misses direct writes |
| The agent confirms reads in batches | Reads need an agent, and PgBouncer cannot ask one |
| Publish the new primary only once every client has left the old one | One unreachable client blocks the failover |
| **Commit an empty logical message with or before the read** | A transaction ID and a synchronous commit for each read |

Only the last was built. The standby that acknowledges the message does not follow a new primary yet,
so that one cannot have committed. A transaction ID alone is not enough, because a commit without WAL
does not wait. This needs overlapping quorums: with `ANY 1` and four instances, two primaries could both
commit, so `up` now configures a majority. PgBouncer runs the statement as its `server_check_query` with
a delay of 0. As a side effect, a query waits in PgBouncer for the new route, instead of being sent to a
lost primary.

## PgBouncer's check is a lease

The check is not tied to a client. A server login or check that ends while no client waits leaves its
connection usable until PgBouncer's next maintenance pass: 0.33 s, or longer if PgBouncer stalls. With
default settings, a query right after a login was answered although the only standby had stopped.
After a promotion, the data API wrote to the new primary within 0.6 s. With the maintenance pass
delayed, PgBouncer then returned the old row (`test_partitions.py`). A cancelled check also released its
client's query (`test_promotions.py`).

| Option | Drawback |
|---|---|
| A setting that leaves no checked connection idle | There is none: `release_server` makes every new login idle, in 1.18 and 1.26. |
| Agents only wait 0.33 s | Trusts the timer of a process that may be paused |
| Agents wait until every PgBouncer has the new route | Needs no clock, but one lost PgBouncer host blocks every promotion |
| **The check sets `idle_session_timeout` to the rest of 3 s, and agents wait 3 s** | Depends on the old primary's clock; each promotion takes 3 s longer; idle connections last 2 s instead of 60 |

Only the last was built. The timeout stays set after the client's transaction, so a longer lease saves
logins and delays promotions. 3 s is a judgement. The longer check took pgbench's `select-only` from
1.18 ms (1.15-1.29) to 1.49 ms (1.44-1.64), and `tpcb-like` from 4.1 ms (3.9-4.3) to 4.5 ms (4.1-4.6),
in three alternating runs on a shared machine.

An unprivileged session cannot tell a cancelled wait for the standbys from a finished one:
`pg_stat_replication` hides their positions, and `exit_on_error` ignores warnings. An exact check would
need `pg_read_all_stats`, which shows other tenants' queries, or a function in each tenant's database.
So the check repeats a commit that took over 10 ms, and fails after 2 s. That narrows the case without
removing it.

The first version of the query exceeded PgBouncer's 512-byte packet buffer. Every server login then
failed, and the log showed only the clients' timeouts.

## The check query was itself a fault

A notification that arrives during `server_check_query` leaves the connection marked ready, so a client got
the check's results: 108 of 13,020 failing INSERTs reported success while another client used `LISTEN`. The
check also cut reads to a quarter, and its 2 s idle timeout made idle tenants log in again. Every test had
asked whether a stale read was possible; none compared a client's reply with its own query.

| Option | Result |
|---|---|
| Run the check after each transaction, and reuse it for 250 ms | Prototype: 0.62 ms per read against 0.33. Still a query on the clients' connections. |
| A backend on the primary that terminates sessions when its commits stall | Not built. A paused primary is the usual reason for a promotion, and on resuming that backend races the clients' backends. |
| Sidecars send `KILL` when a lease expires | Not built. Unsafe with both sidecars paused; and stopping PgBouncer without them makes them a point of failure. |
| A packet filter with expiring entries | Not built. Exact, but needs `CAP_NET_ADMIN`. |
| A kernel timer that sends PgBouncer `SIGSTOP` | Not built. Whoever resumes a paused host also resumes PgBouncer. |
| **The supervisor fences routes; a kernel timer kills PgBouncer if it is late** | Built. |

`timer_create` can send `SIGKILL`, also to a stopped process, but only to its own. So PgBouncer's parent is a
small watchdog that arms the timer, and PgBouncer has `SIGKILL` as its parent-death signal. The deadline is
the earliest expiry among the primaries that PgBouncer may still reach. A fleet without standbys has none.

`PAUSE` cannot be the fence: a paused sidecar that wakes up could `RESUME`, or load a route to a primary
without a lease. The fence is a route to a socket that does not exist, and the supervisor became the only
writer of the configuration. That removed the sidecars' file lock and drift repair, and cutovers now end
without them. Open transactions are ended too, because `COMMIT; SELECT ...` begins a new one without
returning the connection to the pool.

Agents renew leases for all PgBouncers with at most four commits a second. Alone, that would stop all
traffic while both agents are down, so a supervisor then commits by itself.

| `pgbench -S -c4`, seven alternating runs, load average 30 | Median tps | Range | A query every 3 s |
|---|---|---|---|
| Stock PgBouncer 1.18 | 14,397 | 4,979-16,637 | 0.9-1.1 ms, 1 backend |
| Lease | 14,249 | 6,769-16,416 | 0.8-1.5 ms, 1 backend |
| Check query | 3,924 | 1,875-4,226 | 20-27 ms, 4 backends |

The costs: the lease grew from 3 s to 4 s, to leave a busy supervisor a second before the kill; a quorum
outage of 3 s now disconnects tenants with open transactions; and a client that writes directly to the new
primary is no longer ordered against PgBouncer's reads, unless the promotion itself waits for the lease.

## What else PgBouncer's source decided

- Before 1.26.2, `KILL` frees a pool that a client in mid-login still points to. `DISABLE` rejects that
  login before it touches the pool, so the tenant stays disabled until those clients are gone.
- `server_fast_close` ends a session only if it is idle at one of three maintenance passes a second, which
  a saturated client can outlast. A cutover first switched the tenant to transaction pooling, and
  disconnected the clients that lost their session that way. From 1.24 on that also starts the tracking of
  prepared statements, which aborted a transaction that used an earlier one. Now the supervisor raises
  `SO_RCVLOWAT` on the client's socket while an agent finds its backend idle, until the next pass.
- `auth_query` would give each database its own hashes, but in 1.18 it runs in the tenant's database: it
  needs a function there or a superuser, a `pg_hba.conf` rule and a second pool per tenant. The hashes
  stayed in `auth_file`, one per role name, taken from the servers where tenants use the role.
- Copying a changed hash to all servers at once would let one server lock out the tenants of another. The
  orchestrator makes hashes equal only after every server has replaced the one they shared.
