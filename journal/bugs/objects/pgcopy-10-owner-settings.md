# pgcopy-10: `temp_buffers` prevented a move

Found by a model that tested PostgreSQL copies.

**Symptom.** `invalid value for parameter "temp_buffers"`, for a tenant with an expression index under writes.

**Cause.** The target applied every setting of the owner that a list did not exclude.

**Fix.** It applies only those on which an expression's value can depend, custom settings and `maintenance_work_mem`.

That gave wrong entries to an index whose function reads another setting, such as `work_mem`. The source's check missed it,
because only the source's session inherits the database's settings. Both sides now also apply each setting whose name a
function or an index contains, except the agent's own start-up options, transaction modes and `temp_buffers`.

A computed name still escaped that search. If any function that an index can reach reads a setting, both sides now apply all of the
owner's settings, [within the functions](last-1-settings-in-defaults.md) if an agent's session overrides them. An index that names one
of 13 others, such as `temp_buffers` or `transaction_isolation`, is refused until the operator accepts it.

**Lead that was not confirmed.** A tenant's `session_replication_role` or `default_table_access_method` never reached an agent's statement:
the first is a superuser's setting, and the second a start-up option.

**Cost and remainder.** Two more catalog queries on the source, and one on the target. An index can still get wrong entries if it computes
the name of one of those 13, or reads a setting only through an operator, a view or a computed call in a body that is a string.
A server-wide value that differs on the target changes the function's result there, but the index agrees with it.

**Test.** In tests/postgres/objects: test_index_settings.py, and `test_late_row_gets_its_index_entry` and
`test_index_that_reads_a_setting_by_name_keeps_its_entries` in test_ordinary_schemas.py.

**Outcome.** A [call graph](../../design/index-verification.md) now follows views and operators, and an index that computes a setting's name or a statement is refused.
