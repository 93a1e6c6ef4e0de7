# pgfault-14: an open `ALTER DATABASE ... SET` committed on the old copy

- **Found by** the pgfault tester, a model.
- **Symptom.** The move and the `COMMIT` succeeded, and the tenant lacked the setting.
- **Cause.** The fence sees only the database's own sessions, and this statement keeps no lock on the database. A change that committed after the last comparison was lost too.
- **Fix.** After its rename, the handoff's transaction writes and resets a setting, which waits for an uncommitted one. It then compares a digest of the owner, grants, comment, labels and settings with the one from before the freeze. Either failure rolls the move back.
- **Rejected.** Waiting for every writer of `pg_db_role_setting` would let any role stop all moves.
- **Remainder.** A superuser's statement that *starts* during the handoff's own transaction has already resolved the name, and changes the retired copy. It waits for the rename's lock, and then checks only that the database exists. Ending the waiters before the commit would leave the commit's own duration, and afterwards the move cannot roll back. `test_setting_that_starts_during_the_handoff_is_not_lost` in `tests/postgres/test_open_copy_bugs.py` shows it.
- **Not built.** Committing the rename before the handoff's transaction should close it: later statements would find no database, and the check would queue behind earlier ones. But an active copy would then have its retired name after a crash, which each unfreeze, takeover, hold and promotion would have to undo.
- **Cost.** One more statement in the handoff.
- **Test.** `test_handoff_does_not_lose_a_setting_of_the_database` in `tests/postgres/test_blocked_cutovers.py`.
