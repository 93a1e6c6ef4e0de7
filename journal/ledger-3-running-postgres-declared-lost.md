# ledger-3: `declare-lost` accepted a running PostgreSQL server

Found by a model that reviewed the design. It is the remainder of [these checks](release-and-loss-checks.md).

**Symptom.** With both agents down, the command deleted the tenants of a server that still served its clients.

**Cause.** An orchestrator knows neither PostgreSQL's address nor its password, and asks only the agents.

**Fix.** The command connects with the agents' connection string, and refuses if a primary has the ledger of that server and
incarnation. A quarantined or erased server is still accepted.

**Incomplete at first.** The `retest` tester, a model, passed the check in two ways (retest-2). It was skipped for a server
whose heartbeats had not yet expired, and a rejected login counted as a stopped server. It now always runs, and after a failed
connection refuses if libpq's ping finds any instance, also a standby.

**Rejected.** A ping alone is no evidence: a reimaged host, or another server's instance, has one too.

**Cost.** Up to two connection attempts for each instance. A server whose agents cannot run must be stopped first. If an unrelated
PostgreSQL has taken its address and rejects the login, only `--api-url` declares it lost.

**Remainder.** The admin API and `--api-url` have no connection string, and the command's host may not reach the server.
[history-16](history-16-lost-server-acknowledges.md) shows why no check can find a server that is cut off.

**Test.** `test_running_server_without_agents_cannot_be_declared_lost` in `tests/postgres/test_recovery.py`.
