# reports-2: A stale primary streams over its standby (also ci-2)

Found by a model that tested public reports and intermittent tests.

**Symptom.** After the advised promotion the standby panicked, and had 0 of 20,000 acknowledged rows.

**Cause.** Closing the databases stopped clients but not replication, and itself wrote WAL at positions that
the standby had replayed.

**Fix.** Before closing, the agent puts a rule that rejects replication first in the primary's `pg_hba.conf`. The standbys
are compared concurrently, and every one that is ahead is recorded. Only the operator or the latest disk ends that state,
because Patroni's rewind looks like an operator's clone. If the WAL is already overwritten, `status` advises a dump.

The first fix prefixed the standby's `primary_conninfo` with an invalid option. That missed standbys that were down, and
did not stop Patroni. It remains for a read-only `pg_hba.conf`, and is now removed from a promoted standby too.

A standby can reconnect before the first check. So an agent that finds no primary copies each standby's last segment, and
puts it back once replication is blocked.

**Cost and remainder.** A closed primary cannot be cloned or backed up, and each outage copies one segment on each standby.
If no agent sees the primary down, a standby can still be overwritten, unless the start script adds the rule: nothing on an old
disk can tell that it is old, and PostgreSQL runs no command at its start. Suspending every standby whenever a primary is unreachable was rejected, because
`ALTER SYSTEM` would race with each failover's own change of `primary_conninfo`.

**Failed attempt.** A standby runs its `restore_command` before it reconnects, so `experiments/restore_command_copy.py` saves the segment there.
The command cannot tell which version matters: the first copy was from an earlier disconnection, and the last one was already overwritten. Only keeping
every version had the commit. That takes 16 MB for each disconnection without a bound while no agent runs, changes the operator's recovery from
an archive, and does not stop Patroni's rewind.

**Test.** tests/postgres/failover/test_external_standbys.py: `test_old_disk_is_closed_until_the_standby_is_promoted[True]` forces
the race, and `test_overwritten_wal_is_restored_if_an_agent_ran_while_the_primary_was_down` the early reconnection.
`test_standby_that_reconnects_before_any_check_can_be_promoted` shows the remainder.

**Outcome.** Fixed by [closed starts](../../design/closed-starts.md), except after a backend's crash. The saved segments and the `primary_conninfo` prefix are deleted.
