# drivers-7: A move failed a migration with a short `lock_timeout` (partly open)

**Found by** the tester of clients, a model. With 200 ms, `CREATE INDEX CONCURRENTLY` failed during the first round, and left an
invalid index. `ALTER TABLE` failed likewise.

**Cause.** The statement waits for the move's snapshot or locks, and the lock watchdog ended the move only after 500 ms.

**Fix.** The watchdog ends it at the first poll if the statement would roll it back anyway: a wait for a snapshot, or a query with
`ALTER`, `DROP` or `CREATE OR REPLACE` and no rewrite command. The tester's script then passed. Yielding at once to every waiter was
rejected, because a tenant that runs `TRUNCATE` often could then hardly move. If the database or a role that can alter its relations
has a `lock_timeout` setting, the watchdog yields within half of it, but not below 25 ms, and polls more often.

**Cost and remainder.** The query's text is a heuristic, and a false match costs a rollback. The watchdog polls every 100 ms, and
other statements still wait for 500 ms. A shorter `SET lock_timeout` fails: PostgreSQL does not show another session's setting.

**Tests** in tests/postgres/objects/test_source_resources.py: `test_migration_with_a_short_lock_timeout_ends_the_first_round`.
`test_concurrent_index_build_does_not_wait_for_the_first_round` with 1 ms shows the remainder.
