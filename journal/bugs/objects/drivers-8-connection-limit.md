# drivers-8: A move's sessions counted toward a database's `CONNECTION LIMIT` (partly open)

**Found by** the tester of clients, a model. With a limit of 10, two of the application's 10 logins failed during a move.

**Cause.** PostgreSQL exempts superusers from the limit, but counts their sessions.

**Fix.** It does not count WAL senders (measured on 15.18, 17.10 and 18.6; older minor releases may). So an agent and its `pg_dump`
connect to a database that has a limit with `replication=database`. Such a session rejects the extended query protocol, so the client
binds its parameters. As a check, 281 tests of copies passed with this mode forced on for databases without a limit.

Raising the limit during the move was rejected: it would have to be restored after every crash, promotion and concurrent
`ALTER DATABASE`. In a trial with `psql` on version 17, a committed increase admitted the client and outlasted a crash. An uncommitted one,
which a crash would undo, admitted nobody.

**Cost and remainder.** Standbys and streams need WAL senders too. On a server with such a database, these sessions get half of the
spare ones: with the default of 10 and no standby, 4 sessions, and 5 streams instead of 9. A move uses up to three sessions.
Those beyond the quota are ordinary ones, and count.

**Tests** in tests/postgres/objects/test_source_resources.py: `test_move_leaves_the_connection_limit_to_the_application`.
`test_move_without_free_wal_senders_leaves_the_connection_limit` shows the remainder.
