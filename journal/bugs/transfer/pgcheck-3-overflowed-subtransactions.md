# pgcheck-3: No primary after a power loss during a transaction with many savepoints

**Found by** the `pgcheck` tester, a model. All three instances restarted with intact disks, and none was ever promoted.

**Cause.** Every instance starts as a standby. That accepts no connection until its WAL lists all running transactions, and a
list with more than 64 subtransactions of one is incomplete. The supervisor and Patroni both need SQL for a promotion.

**Fix.** The supervisor of such a standby reads its WAL's end with `pg_waldump`, so it is a witness. The instance that the usual
rules approve runs crash recovery in single-user mode. That checkpoint ends the transaction, and the election follows. Doing so
at every start was rejected, because an old disk would then appear to be ahead.

**Cost.** In this case about 10 s, and a second replay of the WAL.

**Test.** `test_server_under_patroni_gets_a_primary` in tests/postgres/transfer/test_subtransactions.py.
