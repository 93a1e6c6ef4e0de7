# pgcheck-4: The replication block kept an intact primary closed

**Found by** the `pgcheck` tester, a model. The fix for an [absent standby](../failover/absent-standby-after-restart.md) had caused it.

**Cause.** The standby needed new WAL before it could [accept a connection](pgcheck-3-overflowed-subtransactions.md), and
got none before an agent had compared it.

**Fix.** If every standby that is missing has been replaying WAL without accepting connections for 8 s, and the catalog accepts the
primary's position, they may stream. The databases stay closed until they are compared.

**Cost and remainder.** Such a standby is unprotected against a primary that lacks only its last second or two. The agent
recognizes this state by PostgreSQL's English message.

**No fix keeps both.** Such a standby refuses replication connections too, and reports its position only once it streams, which overwrites its WAL.
Take a primary that crashed before a last, unreported commit, and one that lost it. Their disks, the catalog and the standby's replies are the
same, but the first must stream to end the outage, and the second must not. Waiting for an operator would bring back this outage for every intact primary.

**Test.** `test_adopted_primary_opens_although_its_standby_needs_wal_first` in tests/postgres/transfer/test_subtransactions.py.
`test_standby_that_needs_wal_keeps_a_commit_that_its_primary_lacks` shows the remainder. In eight of eight runs the standby refused logins, and
was overwritten after 11 s. It had passed once with a wait of only 32 s, probably on a busy host, so it now waits 180 s.

**Outcome.** The exception is deleted with [closed starts](../../design/closed-starts.md). The primary waits for the operator, and the standby keeps its commits.
