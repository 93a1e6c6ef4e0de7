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
