# trace-4: The data API answers 404 to the DELETE of a row that exists

**Found by** the `trace` tester, a model, as a lead from the code. If a trigger used a missing table, or the LSN's sequence was missing,
a DELETE answered 404, or 412 with the right ETag, and the row stayed. With such a trigger, a PUT answered 503 without limit.

**Cause.** Each `UndefinedTable` counted as the absence of the request's own table.

**Fix.** After that error, the request looks up its table. If that exists, it runs once more, because the table may be new, and then answers 409
with PostgreSQL's message. A first attempt had a DELETE request the table's creation, as a PUT does. With a missing sequence, that gave 503 without limit.

**Cost.** One more round trip for a request on a missing table.

**Test.** `test_missing_table_of_a_trigger_is_not_a_missing_row` and `test_missing_sequence_is_not_a_missing_row` in
tests/postgres/router/test_data_api.py.
