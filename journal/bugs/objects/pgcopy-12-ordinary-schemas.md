# pgcopy-12: Ordinary schemas never moved

Found by a model that tested PostgreSQL copies. Comparing definitions then found the domain's default.

**Symptom.** An index on `ll_to_earth`, default privileges before an extension, a widened `DEFAULT NULL`, compression on
an inheritance parent, and a `regclass[]` constant that names a later table each rolled the move back. A domain regained
the default of its base type silently.

**Cause.** `pg_dump` does not reproduce these, or not in a valid order.

**Fix.** The SQL functions of an extension that an expression uses get stubs. `corrections.py` restores the members'
privileges, a child's storage and compression, and the domain. The inventory ignores a `DEFAULT NULL` without effect.
`constant_order.py` delays an object until those that its constants name exist, including indexes and operators.
In a cycle, such as a default that names its own table's index, each name is restored as a random number. `constant_cycles.py` replaces
its bytes in the stored expressions at the end.

**Cost and remainder.** A schema with such a cycle shares no template, and still rolls back on a big-endian server.
The members' privileges count as granted afterwards, so a later `pg_dump` prints them.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: `test_schema_moves`.
