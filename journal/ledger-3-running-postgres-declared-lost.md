# ledger-3: `declare-lost` accepted a running PostgreSQL server

Found by a model that reviewed the design. It is the remainder of [these checks](release-and-loss-checks.md).

**Symptom.** With both agents down, the command deleted the tenants of a server that still served its clients.

**Cause.** An orchestrator knows neither PostgreSQL's address nor its password, and asks only the agents.

**Fix.** The command connects with the agents' connection string, and refuses if a primary has the ledger of that server and
incarnation. A quarantined or erased server is still accepted.

**Rejected.** An open port is no evidence: a reimaged host, or another server's instance, has one too.

**Cost.** One connection attempt, of up to 15 s. A server whose agents cannot run must be stopped first.

**Remainder.** The admin API and `--api-url` have no connection string, and the command's host may not reach the server.
[history-16](history-16-lost-server-acknowledges.md) shows why no check can find a server that is cut off.

**Test.** `test_running_server_without_agents_cannot_be_declared_lost` in `tests/postgres/test_recovery.py`.
