# application-4: `PostgresClient` failed every block with `namedtuple_row` or `scalar_row`

**Found by** the tester of clients and connectors, a model.

**Cause.** The library's own statements used the application's row factory, which rejected their repeated column names, or their lack of columns.

**Fix.** They use a cursor with `tuple_row`. The manual also says now that `RowClient` is for the stand-in. No cost.

**Test.** tests/postgres/router/test_row_factories.py.
