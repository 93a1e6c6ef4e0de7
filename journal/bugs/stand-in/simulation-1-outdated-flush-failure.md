# simulation-1: A member whose disk has space again stays out of sync

**Found by** a model's run of simulated schedules, with seed 7303282. A primary's disk filled, it was replaced, and the disk was
freed. The server had no more writes, and the member reported a failing flush without end.

**Cause.** The fix of core-2 reports a failure until a retry succeeds, but no flush runs before a generation's first write.

**Fix.** The failure counts only while a retry can run.

**Cost.** After a failover, a flush that still fails is reported only from the next write on.

**Test.** tests/unit/dbserver/test_flush_problems.py.
