# restore-1: A library block that abandons a stream succeeds without a commit

**Found by** the `restore` tester, a model, as a remainder of trace-2. A block inserted a row, and left `cursor.stream` with `break`.
It raised nothing, and the row did not exist.

**Cause.** The connection was still active at the block's end, so both checks were skipped. psycopg then cancelled the query, and
`COMMIT` rolled the failed transaction back.

**Fix.** The block's last statement also runs on an active connection. It waits for the cancellation, and raises.

**Cost.** Such a block gets `InFailedSqlTransaction`.

**Test.** `test_block_fails_if_an_abandoned_stream_has_ended_its_transaction` in tests/postgres/transfer/test_transactions.py.
