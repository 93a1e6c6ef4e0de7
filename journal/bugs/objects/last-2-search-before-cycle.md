# last-2: A view with `SEARCH` before its `CYCLE` marks never moved

**Found by** a model that tested finished fixes. The move rolled back with a syntax error.

**Cause.** types-3's correction expected a parenthesis before `CYCLE`.

**Fix.** It no longer does, at no cost.

**Test.** `test_view_with_a_search_clause_and_cycle_marks_moves`.
