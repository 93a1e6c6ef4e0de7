# pgcopy-10: `temp_buffers` prevented a move

Found by a model that tested PostgreSQL copies.

**Symptom.** `invalid value for parameter "temp_buffers"`, for a tenant with an expression index under writes.

**Cause.** The target applied every setting of the owner that a list did not exclude.

**Fix.** It applies only those on which an expression's value can depend, custom settings and `maintenance_work_mem`.

That gave wrong entries to an index whose function reads another setting, such as `work_mem`. The source's check missed it,
because only the source's session inherits the database's settings. Both sides now also apply each setting whose name a
function or an index contains, except the agent's own start-up options, transaction modes and `temp_buffers`.

**Cost and remainder.** One query for each other setting of the owner. An index can still get wrong entries if its function
computes the setting's name, or reads `temp_buffers`, a transaction mode or a server-wide value that differs on the target.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: `test_late_row_gets_its_index_entry` and
`test_index_that_reads_a_setting_by_name_keeps_its_entries`, whose computed name is an expected failure.
