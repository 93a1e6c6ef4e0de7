# journal 24: A paused supervisor ends PgBouncer for its whole shard

**Found by** a model that read the journal. A pause of 4 s disconnects every client, although each primary is healthy. This bug is open.

**Cause.** The supervisor renews the [leases](../../design/postgres-reads.md), and a kernel timer kills PgBouncer when one expires.

**Why serving must stop.** While nothing renews, a healthy primary looks the same on this host as one that a partition has hidden from a promotion.
The second would serve stale reads. These designs for keeping the connections were examined, and none was built.

| Design | Why it fails |
|---|---|
| Send `SIGSTOP` instead of `SIGKILL` | Whoever resumes the process group also resumes PgBouncer, which then answers from the old primary. |
| Let the watchdog renew, or fence the routes | It needs RPC, TLS and the console, so it becomes a second supervisor. Whatever starves one starves both. |
| Let the sidecars renew | A renewal is valid only for the routes that PgBouncer has loaded, which only the supervisor knows. |

**Test.** `test_clients_of_a_healthy_primary_outlast_a_paused_supervisor` in tests/postgres/pgbouncer/test_leases.py, an expected failure.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md), which checks its lease after each reply, and so needs no watchdog. Test: tests/postgres/gateway/test_leases.py.
