# connector-2: A GET answered 404 during a table's rewrite

**Found by** the tester of clients and connectors, a model, in 10 of 10 migrations of a database with `default_transaction_isolation = 'repeatable read'`.

**Cause.** A read's first statement took the snapshot, and its second waited for the table. A rewritten table is empty in older snapshots.

**Fix.** The data API's sessions default to `read committed`, as the agents' do, at no cost.

**Test.** `test_read_that_waits_for_a_table_rewrite_finds_its_row` in tests/postgres/router/test_data_api.py.
