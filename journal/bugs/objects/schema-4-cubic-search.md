# schema-4: The search for readers of settings took minutes

**Found by** the tester of schema fixes, a model. With equal function names in 250 schemas, a move took 297 s instead of 8 s.

**Cause.** The search of [pgcopy-10](pgcopy-10-owner-settings.md) followed each call to every function of that name.

**Fix.** It follows each name once for each index. As a cost, a nested call in a parsed body now also stands for its namesakes.

**Test.** `test_search_for_readers_covers_many_schemas_with_equal_function_names` in tests/postgres/objects/test_index_settings.py.
