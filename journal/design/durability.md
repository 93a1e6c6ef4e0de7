# Servers whose promotion can lose commits

**Problem.** With `synchronous_standby_names = ""`, a promotion loses acknowledged writes (L8), ETags can recur (W13), and old disks of a server that `up` starts
look like standbys that lagged (L2). No check can fix these, because the setting asks PostgreSQL to acknowledge what one disk has.

| Option | Result |
|---|---|
| Refuse every asynchronous server | Most existing servers are asynchronous, and their owners need a way to move tenants off them. |
| Refuse only moves | Promotions lose the writes, with or without a move. |
| **`up` never creates one, and an existing one needs `durability = "asynchronous"`** | Chosen. The supervisor loses its asynchronous branches. |

A single instance has no promotion, so it needs no flag. `synchronous_commit` below `on` has the same effect as an empty list, so it is refused too. The agent reads it from the
configuration files, because its own sessions override it. A value on the postmaster's command line, or of one role or session, is the application's choice, and is not seen.

`server add` cannot be the only check: a server can come from a fleet file, from the API or from an earlier release, and can become asynchronous later. So the agent always reports
the setting, and the orchestrator turns it into a critical problem unless the catalog accepts it. Such a server gets no tenant, but keeps serving, and can be drained. The first
design let the agent compare the setting with its stored limits. That left half a second after a registration in which the server had no limits, and so no problem.

## A move adds no loss

A move's own commits do not depend on the setting. Each ledger record waits for every streaming standby, a cutover needs the standbys of both servers, the source's standbys store the
freeze before the handoff, and the source's copy is deleted only after the target's standbys have confirmed. `tests/postgres/cutover/test_patroni_cutovers.py` promotes a lagging
standby of either side at each step, and excuses only the last writes on the copy whose own server was promoted. Those tests now use adopted instances.

## Cancelled commits are PostgreSQL's own behaviour

This section is the proof for the rest of L8, and for W11.

**Claim.** With a synchronous standby, stock PostgreSQL shows a commit to other sessions before any standby has it, and can acknowledge it, if a signal ends its wait. No move and no
tenantshift process is involved.

**Mechanism.** A backend flushes its commit record and marks the transaction committed before it calls `SyncRepWaitForLSN`, so it cannot roll back there. A pending cancellation ends that
wait with a warning, and the backend then leaves the process array, which makes the rows visible.

**Evidence.** `experiments/stock_postgres.py` runs a primary whose only standby has been promoted. One run each on versions 15 and 18 gave the same results:

| The wait is ended by | The client gets | Others see the row | The promoted standby has it |
|---|---|---|---|
| A cancel request | Success | Yes | No |
| `pg_cancel_backend` | Success | Yes | No |
| `pg_terminate_backend` | A fatal error | Yes | No |

For `statement_timeout`, 167 of 1,728 inserts near a 1 ms timeout skipped the wait on a stock server ([cancelled commits](cancelled-commits.md#what-remains)).

**L8** lists exactly these triggers. None of them passes through tenantshift. **W11** is the first row's visibility, for a request that tenantshift relays. Relaying it unchanged would give
that result for every request that meets a waiting commit. tenantshift delivers it only after it has seen that the backend does not wait, so its cases are a subset of PostgreSQL's.

**Why no process outside the backend closes it.** A backend can start its commit between any observation and the signal's arrival. Never delivering cancel requests would close W11, but
queries could then not be stopped, and `pg_terminate_backend` has the same race. A callback inside the backend needs an untrusted language or a C module on every server, and still misses
`pg_terminate_backend` and `COMMIT PREPARED`.

A second reader, a model, checked this argument. Each of the rest of L8 and W11 is now [an assumption](../../docs/guarantees.md#what-postgresql-does-without-a-move).
