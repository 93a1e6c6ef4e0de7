# pgcopy-10: `temp_buffers` prevented a move

Found by a model that tested PostgreSQL copies.

**Symptom.** `invalid value for parameter "temp_buffers"`, for a tenant with an expression index under writes.

**Cause.** The target applied every setting of the owner that a list did not exclude.

**Fix.** It applies only those on which an expression's value can depend, custom settings and `maintenance_work_mem`.

**Cost and remainder.** A function that reads another setting by name gets the agent's value, so its index gets other entries.
`tests/postgres/access/test_open_bugs.py` shows it with `work_mem`.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: `test_late_row_gets_its_index_entry`.
