# failover-1: A diverged standby confirmed commits that it did not have

**Found by** a model, from one failure of `test_rewind_waits_until_a_lost_disk_would_lose_no_commit` at load average 130.
The old primary was rewound although no standby had followed the new one.

**Cause.** Patroni skips its check for a rewind until the leader has published its role, so the diverged instance started as
a standby. It streams the old timeline's last segment, is `streaming` for an instant, and reports the end of its own WAL as
flushed. The supervisor took it for a follower. PostgreSQL 15 itself takes that report as the confirmation of every commit below
it: with plain PostgreSQL and 2 MB of diverged WAL, 20 of 20 synchronous commits returned, and no standby had one.

**Fix.** A standby counts only if it has flushed no more than was sent to it. A promoted primary switches to a new WAL segment,
at its supervisor's first query and before an agent serves it. A standby that has diverged within the fork's segment is then behind
each commit, and PostgreSQL refuses one whose WAL ends in a later segment.

A direct client could still commit before that switch. So under `up`, a promotion first restricts `synchronous_standby_names` to the
standbys that have answered, are not ahead, and follow no other instance. The supervisor ends that once a quorum has streamed past the switch.

**Failed attempt.** Excluding clients through the admission file until the switch. Each new primary then refused logins for a moment, which
failed five existing tests, and every session of the standby ended.

**Cost.** Up to 16 MB of WAL for each promotion. If none of those standbys follows, as with two instances, commits resume up to 0.5 s later.
An operator's own `ALTER SYSTEM SET synchronous_standby_names` is not restricted.

**Remainder.** An adopted server until an agent connects. No process of tenantshift takes part in its promotion, and the test shows the bug on
PostgreSQL alone. `recovery_end_command` can write no WAL, and does not know which standbys have diverged. Delaying all confirmations
until the switch does not help, because a commit that waits is already below the diverged standby's position.

**Test.** tests/postgres/failover/test_diverged_standbys.py, which forces the races.

**Outcome.** Fixed by [closed starts](../../design/closed-starts.md): `recovery_end_command` closes replication and ends the WAL senders, until an agent has switched the segment.
