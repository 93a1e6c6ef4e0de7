# access-2 and pgfault-8: a lock from another database held a cutover

- **Found by** the access and pgfault testers, and the design review; all are models.
- **Symptom.** The tenant stayed frozen until that transaction ended, and the server's ledger was blocked.
- **Cause.** The agents' sessions had no `lock_timeout`, and their waits for terminated backends had no deadline.
- **Fix.** Sessions have `lock_timeout = 5s`, except those of a copy, which the move's own timeouts cover. `LockWaitMonitor` samples `pg_blocking_pids` while a statement waits, so the error names the holder.

| Wait | Now |
|---|---|
| The fence | The attempt fails after a quarter of `max_write_pause_ms`. |
| The handoff's rename, and its wait for sessions | The move rolls back after 3 s. |
| The activation, a revival, the fence of an old copy | They update `pg_database`, which no session or lock on the database prevents. |
| Those three and the unfreeze, behind an uncommitted change of that row | Its client is terminated after 1 s. |
| A takeover, behind an old backend | After 5 s it ignores an idle one, which handles its signal before any statement. Otherwise `status` names the backend. |
| `DROP DATABASE` | It fails after 5 s, is repeated, and appears in `status`. Other drops continue. |

- **Rejected.** A default `statement_timeout`: it would interrupt `DROP DATABASE`, and does not cover a commit's wait for standbys.
- **Remainder.** A *prepared* transaction that has changed the database's row is not rolled back, because its coordinator may have committed. The step then waits, and names it.
- **Why the wait has no fix once the transaction is prepared.** Opening the database updates that row, and only the coordinator [knows how the transaction must end](../adoption/record-3-prepared-grant-blocks-deletion.md).
- **Detection before the handoff does not help.** A transaction from before the freeze already fails the freeze. After it, the rollback is what waits: in a trial with `psql` on version 17, an `UPDATE`, `ALLOW_CONNECTIONS` and `RENAME` all timed out.
- **Prevention, tried there too.** The freeze's session kept the row locked. A waiting `GRANT` got it between that commit and the rename, and was prepared. A freeze by [login block](../cutover/restore-2-prepared-grant-of-a-held-copy.md) would admit superusers.
- **Cost.** An operator's open `GRANT ... ON DATABASE` can lose its connection. One query every 0.25 s while a statement is slow.
- **Test.** `tests/postgres/cutover/test_blocked_cutovers.py`, `tests/postgres/transfer/test_interference.py`.
