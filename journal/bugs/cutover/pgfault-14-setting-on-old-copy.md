# pgfault-14: an open `ALTER DATABASE ... SET` committed on the old copy

- **Found by** the pgfault tester, a model.
- **Symptom.** The move and the `COMMIT` succeeded, and the tenant lacked the setting.
- **Cause.** The fence sees only the database's own sessions, and this statement keeps no lock on the database. A change that committed after the last comparison was lost too.
- **Fix.** After its rename, the handoff writes and resets a setting, which waits for an uncommitted one. It then compares a digest of the owner, grants, comment, labels and settings with the one from before the freeze. Either failure rolls the move back.
- **Incomplete at first.** A statement that started during the handoff's transaction resolved the name, waited for the rename's lock, and then changed the retired copy. The rename now commits first. A later statement finds no database, and the handoff's transaction queues behind the earlier ones and repeats the check. If that fails, or the agent or server does, the database is renamed back before its freeze ends.
- **Rejected.** Waiting for every writer of `pg_db_role_setting` would let any role stop all moves. Ending the waiters before the commit would leave the commit's own duration.
- **Remainder.** PostgreSQL resolves the name and requests the lock in consecutive calls. A backend that is suspended between them, from before the rename commits until after the second check, holds no lock that an agent could see. A breakpoint there reproduces it. Its text in `pg_stat_activity` is no evidence either, because a function can run the statement.
- **Cost.** One more round trip in the write pause. After a failure between the two transactions, a direct client gets `database does not exist` until an agent has taken over.
- **Test.** `test_handoff_does_not_lose_a_setting_of_the_database` in `tests/postgres/cutover/test_blocked_cutovers.py`, and `tests/postgres/cutover/test_handoff_rename.py`, whose expected failure for the remainder needs gdb.

**Outcome.** Fixed. Between the two transactions, the handoff waits until each earlier statement has ended, shows a wait that cannot occur between the two calls, or has used another millisecond of CPU time according to `/proc/PID/schedstat`. Otherwise the move rolls back after 3 s. Waiting only for the statements' end would let one tenant's long report stop every move of its server, and so it does on a host without that file.
On a loaded machine, the wait took a median of 1.0 ms with no other statement, and 8.5 ms beside a CPU-bound one (60 runs each, on version 15).
