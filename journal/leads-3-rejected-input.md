# leads-3: Values and a view that PostgreSQL cannot restore rolled a move back

**Found by** a model, as a lead, and reproduced on a fleet: a PostGIS line of one point, a circle with a negative radius, XML with
a control character, and a view that selects from itself. Each passed `--dry-run`. The rollback named the table, or quoted
`psql`'s error that the view does not exist.

**Cause.** Constructor functions omit checks that the types' input functions make. `pg_dump` writes such a view as one `CREATE VIEW`.

**Fix.** `--dry-run` and the move refuse the view by name. No query can read it. Two views that select from each other still move.

**Cost.** One more scan of the views' rules in each check.

**Remainder.** The values still roll the move back, and no fix was attempted. `COPY` calls the input function in either format,
so each type would need its own reconstruction.

**Test.** test_recursive_views.py and test_rejected_values.py in tests/postgres/objects.
`test_value_that_its_type_rejects_as_input_moves` is expected to fail.
