# logins-6: Writes failed without `UPDATE` on the LSN sequence

**Found by** the `logins` tester, a model. After a change of the database's owner, each PUT got 409.

**Cause.** The fix for [recurring ETags](../failover/history-17-recurring-etags.md) calls `setval`, which needs more than `USAGE`.

**Fix.** A session without that privilege skips the call. Its tenant's ETags can then recur after lost commits.

**Test.** `test_owner_who_cannot_set_the_sequence_can_write` in tests/postgres/router/test_data_api.py.
