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
