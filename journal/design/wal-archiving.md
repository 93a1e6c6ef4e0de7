# A move must not leave a tenant outside the WAL archive

**Problem.** With `archive_command = 'false'` on the target, a move succeeded and dropped the source's copy within 3 s, and neither `status` nor `doctor` said anything.
The source's archive ends at the move, and the target's had nothing.

| Option | Result |
|---|---|
| Read `pg_stat_archiver` | It counts a failure only after a segment is complete, so a new or quiet target looks healthy. An empty or hanging command never counts as one. |
| Wait for the archive before the cutover | A slow archive would lengthen every move, and the last changes would still be missing. |
| **Delete the source's copy only after the target has archived the activation** | Chosen. It is positive evidence, and lies outside the write pause. |

The agent notes its flush position when it is first asked to confirm a copy, switches the segment, and confirms once no file up to that one waits for the archiver. It reads the
status files, and not `last_archived_wal`, which a reset of the statistics clears. All copies of 2 s share a switch, so moves add at most 8 MB/s of mostly empty segments to the archive.

For admission, the agent also switches the segment when it starts and when the command changes, so that a failure shows within a second. A failed attempt, an empty command or a backlog of
5 minutes is a problem that blocks imports. A move that was admitted just before still completes, and its source keeps the copy.

A server with `archive_mode = off` is not checked, because its operator may take backups in another way. Whether a base backup exists cannot be seen from PostgreSQL.

**Test.** `tests/postgres/operations/test_wal_archiving.py`.
