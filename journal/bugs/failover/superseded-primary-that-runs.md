# Clients waited without limit on a superseded primary

Found by a model that read the manual.

**Symptom.** A standby was promoted while the old primary ran and the agents reached it. Commits waited there for standbys
that had left, until an operator stopped it.

**Cause.** The agents stayed with the older of two primaries, because it may have commits that the newer one lacks.

**Fix.** They follow the newer one once that is excluded: the old primary is synchronous and has lost its quorum, the instances
that do not stream from the new one cannot form a quorum, and the new one can commit and has the ledger's position. They then close the old one.

**Remainder.** An asynchronous old primary still needs an operator. Direct clients read old data until it is closed, because
PostgreSQL confirms no read. Whatever would close it in time can be paused or cut off, and a promotion cannot wait for that,
because a dead host is equally silent. Clients of a restarted primary still wait for an agent, because only an agent can check its disk.

**Test.** tests/postgres/failover/test_superseded_primaries.py.
