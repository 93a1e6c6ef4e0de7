# ledger-3: `declare-lost` accepted a running PostgreSQL server

Found by a model that reviewed the design. It is the remainder of [these checks](release-and-loss-checks.md).

**Symptom.** With both agents down, the command deleted the tenants of a server that still served its clients.

**Cause.** An orchestrator knows neither PostgreSQL's address nor its password, and asks only the agents.

**Fix.** The command connects with the agents' connection string, and refuses if a primary has the ledger of that server and
incarnation. A quarantined or erased server is still accepted.

**Incomplete at first.** The `retest` tester, a model, passed the check in two ways (retest-2). It was skipped for a server
whose heartbeats had not yet expired, and a rejected login counted as a stopped server. It now always runs, and after a failed
connection refuses if libpq's ping finds any instance, also a standby.

The admin API and `--api-url` had no check at all. The agents' heartbeats now carry the hosts and ports of their connection
string, and the catalog stores them. The orchestrator sends an `SSLRequest` to each, and refuses if one answers as PostgreSQL does.
That is no proof: a reimaged host, or another server's instance, answers too. So `is_postgres_checked` in the request skips the probe,
and the command sets it once its login has found a primary without the ledger.

**Failed attempt.** psycopg's ping holds the GIL: in a thread, it stopped the process for its whole 2 s timeout.

**Cost.** Up to three connection attempts for each instance, and 3 s if a host is unreachable. One field in the heartbeat and the
server's record. A server whose agents cannot run must be stopped first. If an unrelated PostgreSQL has taken its address and
rejects the login, only a request with `is_postgres_checked` declares it lost.

**Remainder.** Neither host may reach the server.
[history-16](../stand-in/history-16-lost-server-acknowledges.md) shows why no check can find a server that is cut off.

**Test.** `test_running_server_without_agents_cannot_be_declared_lost` and
`test_api_cannot_declare_a_running_server_without_agents_lost` in `tests/postgres/recovery/test_recovery.py`.
