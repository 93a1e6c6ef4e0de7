# unquoted-names: On an old minor release, an XML namespace ran statements as a superuser

**Found by** a model that looked for more faults like [drivers-1](drivers-1-extract-field.md). With a source on 16.4, a tenant's view
created a role on the target during a move. A namespace `"Soap"` passed `--dry-run`, and rolled the move back.

**Cause.** Before 15.11, 16.7 and 17.3, PostgreSQL prints the namespaces of `XMLTABLE` without quotes. On 17.2, so are the
`PASSING` variables of `JSON_VALUE` and its relatives, except `JSON_TABLE`.

**Fix.** On those releases, a name that is not a lowercase word is refused, from the stored expression tree. Restoring the quotes
was rejected: the text does not show where such a name ends.

**Cost and remainder.** Such a database needs a minor upgrade before it moves. Its own `pg_dump` is wrong until then, too.

**Test.** tests/postgres/objects/test_unquoted_names.py. Its first test failed on 16.4 without the fix. The suite has only current
releases, so the second one gives the query other version numbers.
