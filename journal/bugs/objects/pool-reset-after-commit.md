# pool-reset: asyncpg raised an error after a successful commit

**Found by** a model, as a lead, and reproduced on a fleet. Six writers got 24 `ConnectionDoesNotExistError`s in four moves, with session
pooling and also with an enum. In 18, the `INSERT` had been acknowledged. No write was lost.

**Cause.** The cutover disconnects a client between two transactions. asyncpg's pool sends a reset query when it takes a connection back,
and raises that query's error from `pool.execute()` or `async with pool.acquire()`.

**Fix.** A tenant with its own types is [no longer disconnected](orm-1-cached-type-oids.md), and the same run had no error.

**Session pooling under PgBouncer.** A session could not follow its tenant, so it had to end after some transaction. PgBouncer cannot know whether the
client's next statement belongs to the application's same call. Waiting for it does not help, because the same holds for the one after it.

**Test.** `test_session_can_be_reset_after_a_cutover` in tests/postgres/objects/test_open_bugs.py reproduced it.

**Outcome.** The gateway [carries the session](../../design/session-transfer.md) to the target, so the reset query succeeds.
