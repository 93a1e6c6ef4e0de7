# Detecting the restore of an etcd cluster that tenantshift does not supervise

**Problem.** Each transaction read one key at the last revision that the orchestrator had seen, so that a restore with
`--bump-revision --mark-compacted` would fail it. That assumed that etcd rejects the whole transaction. Before 3.7, only the member that
received it does: the others drop its reads and apply its writes. One compaction therefore made three members diverge, in 3 of 3 runs,
and the damage included other applications' revisions. The test had one member, which cannot diverge.

**Options.**

| Option | Gap |
|---|---|
| Read at the revision before each commit | A restore between the read and the commit is missed, and the commit is acknowledged. |
| A condition on the `mod_revision` of a key that each commit writes | After a bumped restore, any orchestrator's first commit raises that revision above everyone's expectation. A restore that lost only another orchestrator's commits passes too. |
| The same, with equality | None, but all orchestrators' commits conflict with each other. |
| A condition on that key's etcd *version*, which counts commits, and a read at the revision after the commit | Chosen. |

The condition keeps a commit from being applied to a store that lacks a commit which this process has seen. The read keeps any commit after
a bumped restore from being acknowledged. A commit that passes the condition and fails the read was applied to data that contain
everything that it was based on, and the next boot confirms the catalog with the servers.

The count also finds a restore without a bump after other applications have raised the revision again, which the old check missed.
The new test of that case failed on the old code.

**Cost.** One more key in each commit, and one read without a disk sync after it. A compaction beyond the last revision that an
orchestrator has seen still starts a new boot, because it cannot be told from a restore.

**Test.** `tests/faults/test_existing_etcd.py`. On the old code, the three members of `test_compaction_keeps_three_members_equal` differ after one compaction.
