# history-17: An asynchronous promotion lost writes, and their ETags recurred

**Found by** the `history` tester, a model. The ETag of a lost write later matched another value of its row.

**Cause.** ETags come from a sequence, which goes back with the lost commits.

**Fix.** Such a loss ends every session. So a data API session's first write moves the sequence to the server's clock, in
microseconds, unless it is within a second of that. This also covers forced promotions and accepted rollbacks. A step by
the agent was rejected: it would have to open every database before serving.

**Cost and remainder.** One round trip for each connection, and LSNs of 16 digits. A sequence that is ahead of the clock, as after a step
back, [follows the clock at an offset](../router/lsn-sequence-overflow.md). An ETag then recurs only by chance, or if the step leaves the clock
within a second of the lost values. The writes are still lost: without a synchronous standby, PostgreSQL
acknowledges what only one disk has. Waiting for a standby would turn that setting into synchronous replication, which is the default.

**Test.** tests/postgres/failover/test_lost_commits.py: `test_etag_does_not_recur_after_an_asynchronous_promotion`,
`test_etag_does_not_recur_after_the_clock_has_stepped_back`, and an expected failure for the loss.

**Outcome.** Such a server is [refused by default](../../design/durability.md), so the expected failure became a test of that refusal.
