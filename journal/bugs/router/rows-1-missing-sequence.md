# rows-1: The data API refused writes to a table that was created through SQL

**Found by** a tester, a model. Each PUT and DELETE answered 409 until the API had created another table in that database.

**Cause.** The sequence `tenantshift.lsn` was created only together with a missing table.

**Fix.** A missing sequence is now created too. It starts at the server's clock, so that one which replaces a dropped sequence
repeats no ETag.

**Cost.** One more statement for each new table.

**Tests.** `test_table_that_was_created_through_sql_accepts_writes` in tests/postgres/router/test_data_api.py.
`test_missing_sequence_is_not_a_missing_row` expected the 409, and now expects the deletion and a higher LSN.
