# drivers-9: A move changed the JSON keys of a view

**Found by** the tester of clients, a model. The view had `to_json(j)` of a named join, and one of its columns was renamed later.

**Cause.** A stored join keeps the names that its columns had. The printed definition omits them, so both inventories were equal.
An added column had the same effect.

**Fix.** The inventory has the stored names of each named join in an expression that uses a whole row. The move is refused until
the view is replaced, because no statement creates that state.

**Cost.** One more scan of the expression trees. The refusal also applies if the whole row is that of another subquery.

**Test.** `test_whole_row_of_a_join_keeps_its_fields` in tests/postgres/objects/test_ordinary_schemas.py.
