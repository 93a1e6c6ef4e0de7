# trace-2: A library block succeeded although nothing was committed

Found by the tester that checked its record of requests, a model.

**Symptom.** A `PostgresClient` block wrote a row, and handled the error of an optional statement. The primary had crashed between
the two. The block ended without an exception, and the row did not exist.

**Cause.** psycopg skips the commit on a closed connection, and PostgreSQL answers the `COMMIT` of a failed transaction with
`ROLLBACK`. Neither is an error.

**Fix.** The end of the block raises in both states.

**Cost.** A block that handles a statement's error without a savepoint now gets `InFailedSqlTransaction`.

**Test.** `test_block_fails_if_a_handled_error_has_ended_its_transaction` in `tests/postgres/transfer/test_transactions.py`.
