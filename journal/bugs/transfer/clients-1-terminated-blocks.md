# clients-1: A cutover terminates library blocks

Found by a model that tested the clients.

**Symptom.** When one block outlasted the cutover's lock wait, other blocks failed with `AdminShutdown`.

**Cause.** The fence went on without the advisory lock. New blocks started, and it spares only the transactions that
were open before it.

**Fix.** Without the lock, the fence changes nothing and names an open transaction. The cutover is tried again.

**Test.** `tests/postgres/transfer/test_transactions.py`:
`test_block_that_outlasts_the_cutovers_lock_wait_gets_no_block_terminated`.
