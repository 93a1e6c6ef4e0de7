# reports-2: A stale primary streams over its standby (also ci-2)

Found by a model that tested public reports and intermittent tests.

**Symptom.** After the advised promotion the standby panicked, and had 0 of 20,000 acknowledged rows.

**Cause.** Closing the databases stopped clients but not replication, and itself wrote WAL at positions that
the standby had replayed.

**Fix.** Before closing, the agent prefixes `primary_conninfo` of each standby that is ahead with an option
that libpq refuses. It removes the prefix once the standby is no longer ahead. Clearing the setting was
rejected, because that loses the operator's value. The check for overwritten WAL also no longer trusts one
sample in which the startup process runs.

**Cost and remainder.** A standby that reconnects before an agent's first check can still be overwritten, and
Patroni can reset the setting. A check of a standby with paused replay takes 1.5 s longer.

**Test.** `tests/postgres/test_external_standbys.py`:
`test_old_disk_is_closed_until_the_standby_is_promoted[True]` forces the race.
