# drivers-1: The field of `EXTRACT` lost its case, and could run statements as a superuser

**Found by** the tester of clients, a model: LedgerSMB's `extract('YEAR' FROM day)` rolled every move back. The model that
fixed it then put a statement into the field. A move ran it as a superuser on the target, and a dry run on the source.

**Cause.** PostgreSQL stores any string there, and prints it without quotes. `pg_dump` copies that text.

**Fix.** Three parts:

- A field with anything but letters and underscores is refused by name, from the stored expression tree.
- The script gets the quotes back. Comparing without case was rejected: `ON CONFLICT` would no longer match the restored index.
- The schema stamp is checked between a dump and its restore. With only the first part, a function that was replaced while
  `pg_dump` waited for a lock still ran its statement, because PostgreSQL prints the newest definition.

**Cost and remainder.** One more scan of the expression trees. A restore still trusts the rest of what PostgreSQL prints.

**Test.** tests/postgres/objects/test_extract_fields.py.
