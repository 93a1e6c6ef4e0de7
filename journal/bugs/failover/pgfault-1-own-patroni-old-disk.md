# pgfault-1: A primary that Patroni restarted was not compared with its standby

Found by the `pgfault` tester, a model.

**Symptom.** Under a user's Patroni, the primary restarted with an old disk. Clients read 0 of 20 acknowledged rows,
and Patroni then rewound the standby that had them.

**Cause.** Patroni starts its leader as a standby and promotes it. The agent ignored every standby on an earlier
timeline, and the catalog lets a new timeline lack commits.

**Fix.** The agent stores which instance it has checked, its start, and the first timeline that it wrote itself. A
standby on any of those timelines is compared with the history file and the last page. Earlier timelines stay
excluded, because a former primary returns with WAL that nobody acknowledged. Replication is then
[blocked](reports-2-overwritten-standby.md), which also keeps Patroni from deciding on a rewind.

The catalog quarantines a new timeline that lacks a reported position, if the server is synchronous or Patroni has
restarted it. That covers a standby that Patroni has already rewound. Requiring `pre_promote` was rejected: SQL cannot
verify it.

**Cost and remainder.** The point-in-time recovery of such a server needs `server accept-rollback`. If Patroni rewinds the
standby before an agent's check, the commits are gone, and those of the last second or two without a report. No fix exists for
those: every disk and the catalog are then the same as if the commits had never been made.

**Test.** tests/postgres/failover/test_restarted_primaries.py: `test_primary_that_is_promoted_at_its_restart_is_compared` and
`test_promoted_old_disk_is_quarantined_although_its_standbys_were_cloned`.
`test_old_disk_is_not_served_if_its_standbys_were_cloned_before_any_report` shows the remainder.

**Outcome.** After a [closed start](../../design/closed-starts.md), nothing can clone or rewind a standby from an unchecked primary. The expected failure remains only because its test opens the gate without an agent.
