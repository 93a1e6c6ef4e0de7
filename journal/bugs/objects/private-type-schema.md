# private-type-schema: A superuser's table with a type in a private schema never moved

**Found by** the model that worked on [pgcopy-18](pgcopy-18-superuser-table-grants.md), whose first attempt had the same mistake.
With `hstore` in a schema that `PUBLIC` cannot use, every move ended with "the schema changed during the move".

**Cause.** The superuser reads such a table only if no ordinary role owns a function. The move then created a temporary read
function for another table's reader, and the check in the first snapshot chose a different role.

**Fix.** The session's own temporary functions do not count.

**Test.** `test_schema_moves[type_in_a_private_schema]` in tests/postgres/objects/test_ordinary_schemas.py.
