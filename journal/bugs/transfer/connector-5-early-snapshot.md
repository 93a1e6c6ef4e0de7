# connector-5: A library block's snapshot preceded its first statement

**Found by** the tester of clients and connectors, a model. Eight workers ran `LOCK TABLE` and inserted `max(number) + 1` in
`REPEATABLE READ` blocks. 200 rows had 44 distinct numbers, and 200 through PgBouncer. `SET TRANSACTION` also failed in a block.

**Cause.** The library took the cutover's advisory lock with a query after `BEGIN`, and a transaction's first query takes its snapshot.

**Fix.** No statement takes a transaction's advisory lock without a snapshot. The library takes it for the session, and runs `COMMIT AND CHAIN`.
At the end of the block, it hands the lock to the transaction. A first attempt caused [grants-3](../access/grants-3-idle-cutover-lock.md).

**Cost.** One more round trip for a block that fails.

**Test.** `test_first_query_of_a_block_takes_its_snapshot` in tests/postgres/transfer/test_transactions.py.
