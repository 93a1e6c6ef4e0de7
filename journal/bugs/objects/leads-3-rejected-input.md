# leads-3: Values and a view that PostgreSQL cannot restore rolled a move back

**Found by** a model, as a lead, and reproduced on a fleet: a PostGIS line of one point, a circle with a negative radius, XML with
a control character, and a view that selects from itself. Each passed `--dry-run`. The rollback named the table, or quoted
`psql`'s error that the view does not exist.

**Cause.** Constructor functions omit checks that the types' input functions make. `pg_dump` writes such a view as one `CREATE VIEW`.

**Fix.** `--dry-run` and the move refuse the view by name. No query can read it. Two views that select from each other still move.

The target stages a `geometry`, `geography` or `circle` column as `bytea`. PostGIS does not check hexadecimal input, and a circle is
built from its three numbers. XML is stored without being parsed. The rows' hashes are compared as before.

**Cost.** One more scan of the views' rules in each check. A table with one of those three types is loaded through a temporary table
instead of one `COPY`. That was not timed.

**Remainder.** Such a line inside a range, and a circle or XML inside an array or a row, still roll the move back. So does such a circle that is
inserted into a table without a key during a `stream` move.

**Test.** test_recursive_views.py and test_rejected_values.py in tests/postgres/objects. The nested values are expected to fail.
