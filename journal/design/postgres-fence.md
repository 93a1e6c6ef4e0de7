# Stopping writes on a PostgreSQL source

## Problem

A cutover must stop every writer of one database: pooled and direct clients, backends that are still
starting, and prepared transactions. It must not fail the application's transactions, and the process
that began it can die.

## The fence

The plan was `CONNECTION LIMIT 0`, because a subscription's walsender must reconnect after a crash and
`ALLOW_CONNECTIONS false` keeps it out. Its known gap is that superusers bypass it.

The copy engine has no subscription: its sessions are open before the fence, and losing one rolls the
move back. That removed the only reason for the weaker fence, so only `ALLOW_CONNECTIONS false` was
built. It also leaves the tenant's own connection limit alone, so an unfreeze needs no saved state.
`tests/postgres/transfer/test_transactions.py` shows that it stops a superuser and a starting backend.

Open transactions are waited for, not terminated. Transactions of the Python client and the data API
hold a shared advisory lock, which the cutover takes exclusively. New ones then wait before their
first statement, where ending the session is a definite refusal rather than an unknown outcome.

## Who is the primary agent

The two agents share one ledger, so the server arbitrates by a compare-and-swap on a generation, and
the catalog mirrors the result. An agent that has seen the latest ledger position can take over
without the orchestrators.

Two faults were found here:

- The fault matrix paused an agent before its handoff. On waking, it saw that the catalog named the
  other agent, and asked to be recorded as primary with its old ledger position. The catalog took that
  for a restored backup and quarantined a healthy server for good. A mirroring request now confirms
  the generation first, and its refusal does not quarantine the server.
- Found by reading: a hook that erases the server restarted generations at 1, which a paused agent of
  the previous incarnation could also hold. Generations now have a floor per incarnation.

The first upgrade campaign paused with `relation "tenantshift.server" does not exist`: the orchestrator
repeats the seal while the hook runs, and the seal listed databases on the erased server. An agent
whose conversion has started now works from memory.

## PgBouncer

Sidecars get no "resume" message. One that has paused a tenant asks the source where the tenant is,
and that request waits during the freeze. Either sidecar does the same for any tenant that it sees
paused twice in a row, so one code path covers the normal case, a dead agent and a dead sidecar.

| Wrong guess | Symptom | Change |
|---|---|---|
| `server_tls_sslmode = prefer` is a harmless default | During a rebuild, pgbench clients of a tenant that was not paused failed with "server login has been failing". With any server TLS mode, PgBouncer 1.18 closes all server connections at each `RELOAD`. | [pgbouncer#1157](https://github.com/pgbouncer/pgbouncer/pull/1157) fixes the cause. [postgres-assumptions.md](postgres-assumptions.md) has the remedy for older versions. |
| A plain password in the user list makes differing SCRAM salts harmless | After one login with the hash, PgBouncer kept using that hash's keys, and could not log in to the target after the move. | Equal hashes are always required, and `role sync` copies them. |

## Connections of the data API

`demo --driver postgres` sends 200 requests/s to 24 tenants, and a probe write every 5 ms to two moving
ones. Each row is one run on 32 cores, with other work keeping the load average near 50, so only the
error counts mean much.

| Pool of an app server | Failed requests | Probe's pause, p50 |
|---|---|---|
| 40 per server; any waiting request opens a connection | 626 of 8,089 | 3.0 s |
| 64 per server; one queue per copy, whose head connects | 6 of 4,328 | 3.2 s |

In the first, a frozen tenant could hold 8 slots, so five of them blocked the server's other tenants. In
the second, the backlog after a cutover waited behind each new connection. Connecting outside the queue
took the probe's p50 in a drain of 6 tenants from 1.64 s to 0.81 s, but the load average fell from 54 to
28 between those runs, so that gain is not separated from the noise.
