# types-3: A view with `CYCLE ... TO 'Y' DEFAULT 'N'` never moved

**Found by** the tester of type OIDs, a model. The move rolled back with a syntax error at `::`.

**Cause.** PostgreSQL prints each mark as `'Y'::text`, but its grammar accepts only a constant there.

**Fix.** The source's agent rewrites the marks in the dump as `text 'Y'`. The inventory is compared as before.

**Test.** `test_view_with_cycle_marks_moves` in tests/postgres/objects/test_recursive_views.py.
