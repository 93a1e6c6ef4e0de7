# types-4: Every move to a server with an old minor release of `psql` failed

**Found by** the tester of type OIDs, a model. Each move from 18 to 16.4 rolled back with `invalid command \restrict`.

**Cause.** Since 15.14, 16.10 and 17.6, `pg_dump` writes that command. The agent chose the oldest `psql` that supports its server.

**Fix.** It prefers one that has the command. Removing the command was rejected, because it keeps a script from running shell commands.

**Remainder.** A host that has only older releases of `psql` still rolls such moves back. No test shows that, because the suite has none.

**Test.** tests/unit/postgres/test_psql_selection.py. The moves from 18 to 16.4 now succeed.
