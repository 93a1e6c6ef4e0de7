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

**Cost and remainder.** Up to 16 MB of WAL for each promotion. A direct client can commit before that switch: for about 0.1 s
under `up`, and until an agent connects on an adopted server. PostgreSQL has no hook between a promotion and the first commit.

Delaying only the confirmations until the switch, by `pg_hba.conf` or `synchronous_standby_names`, would not help: a commit that
waits is already below the diverged standby's position. Excluding clients at every promotion would, under `up`. It was not tried.

**Test.** tests/postgres/test_diverged_standbys.py, which forces the race.
