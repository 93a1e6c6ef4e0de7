# drivers-8: A move's sessions count toward a database's `CONNECTION LIMIT` (open)

**Found by** the tester of clients, a model. With a limit of 10, two of the application's 10 logins failed during a move.

**Cause.** PostgreSQL exempts superusers from the limit, but counts their sessions.

**Why it is open.** The agent would have to raise the limit of the live database, and restore it after every crash, promotion and
concurrent `ALTER DATABASE`. That was not built.

**Test.** `test_move_leaves_the_connection_limit_to_the_application` in tests/postgres/objects/test_source_resources.py, which is
expected to fail.
