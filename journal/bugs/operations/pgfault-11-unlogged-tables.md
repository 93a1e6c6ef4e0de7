# pgfault-11: A clean restart emptied unlogged tables

**Found by** the `pgfault` tester, a model. `down` and `up` left 0 of 100 rows.

**Cause.** Every instance starts as a standby, and recovery resets unlogged relations.

**Fix.** Before a cleanly stopped primary starts, its unlogged files get hard links. If its WAL still ends with that
shutdown checkpoint at its promotion, `recovery_end_command` links them back: after the reset, and before any access. The
others yield to it at an equal position. A start as a primary was rejected, because it would bypass the promotion check.
A hard link cannot cross file systems, so those of a tablespace are kept in its own location.

At first, a database with an unlogged GiST index was still emptied, because recovery resets the counter that orders its page
splits. With the files restored as they were, a scan returned 83,306 rows of 5,002. Each page's LSN and NSN are now lowered to those of
a new index, with a new checksum. That is done in place, because a copy could fill the disk, and in two passes, so that a power loss
tears no page. A `REINDEX` was rejected: it runs the tenant's code, and cannot precede every access.

**Cost and remainder.** Such a start lists every database's directory, and can take a second election. It also rewrites
each unlogged GiST index.
A rolling `restart` fails over, and a standby has no unlogged data. PostgreSQL never sends those rows, and empties them after a crash, so no fix
exists for a failure. `restart` could keep them only by stopping all instances together, which is `down` and `up`.

**Test.** tests/postgres/operations/test_reinstallation.py: `test_clean_restart_keeps_unlogged_tables`,
`test_unlogged_rows_do_not_return_after_another_primary`, and `test_clean_restart_keeps_an_unlogged_table_with_a_gist_index`.
tests/postgres/instance/test_tablespace_directories.py: `test_clean_restart_keeps_an_unlogged_table`.

## Outcome

**`restart` keeps the rows.** The claim that it could do so only by stopping all instances was wrong. Before it stops a primary with an unlogged relation, it has that
supervisor tell the standbys to approve no promotion until the primary has reported its data again, for at most 180 s. The existing rule then prefers the instance with the
hard links. The shutdown may take as long, because the usual SIGQUIT after 10 s is a crash. `test_rolling_restart_keeps_unlogged_tables` is an ordinary test.

**`REINDEX` replaces the rewrite of GiST pages,** which had reimplemented PostgreSQL's page checksum. Both objections had answers. PostgreSQL runs an index's functions as its owner.
And the index is restored as an empty file, so an access before the rebuild fails instead of missing rows. A file beside the admission file makes the agents wait for the first attempt.
They do not wait for an index that fails, because one tenant's function would then stop the whole server.

**No fix exists for a crash or a failover,** and stock PostgreSQL does the same with no move involved.

1. A write to an unlogged table produces no WAL, and a standby receives only WAL. So no standby ever has the row, and no promotion can serve it.
2. On the primary, the commit is acknowledged while the page is only in shared memory. A power loss at that moment leaves disks that are identical to those of a run without the write.
   No recovery can return the row in the first run without inventing it in the second.
3. The pages that did reach the disk are from arbitrary times, and no WAL exists to make them consistent. Keeping them would give wrong answers, so PostgreSQL empties the table.

Only logging the table changes the first two, and that is the tenant's choice. `test_stock_postgresql_has_no_unlogged_row_after_a_crash_or_a_promotion` shows both results without tenantshift.

A second reader, a model, checked this argument. The rest of L9 is now [an assumption](../../../docs/guarantees.md#what-postgresql-does-without-a-move).
