# connector-1: A conditional PUT overwrote a concurrent SQL change

**Found by** the tester of clients and connectors, a model. An SQL transaction inserted, updated or deleted a row of the data API, and committed
while a conditional PUT waited for it. The PUT answered 204 instead of 412.

**Cause.** The PUT read the previous LSN with a subquery, on the statement's snapshot. `ON CONFLICT` waits, and then replaces a newer row version.

**Fix.** `ON CONFLICT` stores the LSN of the version that it replaces in a transaction-local setting, which `RETURNING` reads. DELETE already
returned its row's own LSN. This adds no round trip.

**Test.** `test_precondition_is_checked_against_a_concurrent_sql_change` in tests/postgres/router/test_data_api.py.
