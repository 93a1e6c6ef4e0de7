# An old disk served while the standby with its commits was down

Found by a model that read the journal and the manual.

**Symptom.** An adopted primary with `ANY 1 (a, b)` restarted from an old disk. Standby `a` had the lost commits, and did
not answer. The primary served, committed through `b`, and later streamed over the WAL of `a`.

**Cause.** A standby that did not answer counted as not ahead. So did one that was still replaying after its start.

**Fix.** After a restart, the databases stay closed and replication blocked while the standbys that are not compared
could form the synchronous quorum. A standby is matched to `synchronous_standby_names` by the `application_name` in its
`primary_conninfo`. A takeover by the other agent, or a reset of statistics, is no restart. A standby that an operator
promotes is compared with the other synchronous ones that answer.

**Cost.** A primary that restarts while such a standby is down waits for it, or for the file that `status` names.

**Test.** tests/postgres/failover/test_restarted_primaries.py: `test_old_disk_waits_for_the_standby_that_does_not_answer`.
