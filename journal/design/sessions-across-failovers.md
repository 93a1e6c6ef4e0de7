# Sessions across a failover

## The problem

A [move](session-transfer.md) reads a session's state from its backend. A lost primary cannot be asked, so each failover ended every `session` client. Each
transaction in flight got `08006`, whether or not it could have committed.

## Knowing the state without the backend

| Option | Result |
|---|---|
| Read it after every transaction | Several queries of the catalogs for each one |
| Read it once a session has been idle for a second | A session that is used every 100 ms is never covered, and a quiet one pays after each request. |
| Replay the session's `SET` statements | A rollback, a savepoint or a function makes that differ from the real state. |
| **Read it once, and again only after text that can change it** | Built |

Ordinary statements are listed, so an unknown one counts as a change. So does a prepared statement that can change the state, at each execution. If any of the
database's code can change a session, every statement counts. The gateway may not have seen the latest code, so it reads that on the new primary before the session continues.

The delay between two reads doubles from 0.5 s to 8 s, so a client that sets a value in every request costs one read in 8 s. That client is
ended unless it has been idle since the last read. Servers without standbys get no reads.

## A backend that ends

A fast shutdown and `pg_terminate_backend` send the same error, and only the second should end the session. So the gateway holds the error. If the same
primary commits again, the client gets it. If another primary is reported first, the session continues there.

## Transactions in flight

The gateway keeps the unanswered requests of each backend, and reads them only when it ends. If they are inside a transaction block and none can leave it, nothing was committed,
and the error is `40001`. Anything else becomes `08006`. That includes PostgreSQL's own `57P01`: in one of four switchovers without a gateway, a client got it for a row that was committed.

| Rejected | Reason |
|---|---|
| `40003` or `08007` for an unknown outcome | Some frameworks retry all of class 40, and `08006` was already documented so. |
| Keep the connection after `40001` | The gateway would have to imitate a failed transaction for each state of a pipeline. PostgreSQL also closes a connection with that SQLSTATE, on a standby. |
| Resend what was sent during the promotion's lease wait, because the new primary cannot have it | That would be a second safety rule that depends on clocks, and a partitioned primary may have run the statement. |

A silent primary would swallow new transactions until its lease expires. So the gateway holds them once a renewal is overdue and the postmaster does not answer either,
which takes 1.2 to 1.8 s. The renewal alone is no evidence, because reads can continue while the standbys are slow.
