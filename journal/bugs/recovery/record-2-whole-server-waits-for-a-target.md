# record-2: A server that had lost commits waited for the target of one move

Found by the `record` tester, a model. It was a regression of the fix for history-9.

**Symptom.** A restored server served no tenant while the target of an open move was down. Two restored servers with moves to
each other waited without limit.

**Cause.** The agent refused to serve, to keep direct clients out of one database. So it did not answer as a target either.

**Fix.** Only that database is closed, as in [record-1](../cutover/record-1-restarted-postgres-source.md). The end of a quarantine does not
open it.

**Cost.** None.

**Test.** The last two tests of `tests/postgres/recovery/test_old_disks.py`. The first one expected the whole server to be closed; it now
requires that the moving tenant is closed and that another one takes writes.
