# pgcopy-5 and access-10: A move or dry run aborted a migration

Found by a model that tested PostgreSQL copies, and by one that tested access control.

**Symptom.** The application got `deadlock detected`. `doctor` waited for as long as a migration was open.

**Cause.** `pg_dump` holds some locks while it waits for others. The agent's poll could react after `deadlock_timeout`,
and a dry run had none. `CREATE INDEX CONCURRENTLY` waited for the first round's snapshot unnoticed.

**Fix.** `lock_watchdog.py` polls on the server, and ends an agent's session that has blocked a statement for half of
`deadlock_timeout`, at most 0.5 s. It acts at once if that session itself waits for a waiting one. A trial restore waits
5 s for a lock, and then reports a warning. The message no longer quotes the blocked statement, whose encoding could end
the poll.

**Cost and remainder.** One more connection for each export. The timeout is the lowest of the database and of the roles that can
alter its relations. A session's own `SET` is not visible, and the watchdog polls at most every 5 ms. A cycle through two of the application's sessions can still abort one, if its check falls within one
poll of the cycle's closing.

**Failed attempt.** `pg_dump` got a lock timeout of 20 ms, and was repeated. A migration with `deadlock_timeout = 1ms` still failed in
three of three runs, when its second statement started during such a wait. Only a superuser can lower that setting by default.

**Test.** `tests/postgres/objects/test_source_resources.py`: `test_migration_succeeds_*` and
`test_concurrent_index_build_does_not_wait_for_the_first_round`.
