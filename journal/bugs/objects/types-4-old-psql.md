# types-4: Every move to a server with an old minor release of `psql` failed

**Found by** the tester of type OIDs, a model. Each move from 18 to 16.4 rolled back with `invalid command \restrict`.

**Cause.** Since 15.14, 16.10 and 17.6, `pg_dump` writes that command. The agent chose the oldest `psql` that supports its server.

**Fix.** It prefers one that has the command. Removing the command was rejected, because it keeps a script from running shell commands.

**Follow-up.** On a host that has only older releases, the agent sends each statement through its own session. No text can become a
command of `psql` then. That costs a round trip for each statement.

**Lead that was not confirmed.** An old `pg_dump` can leave a name's newline in a comment (CVE-2025-8715). The case `newlines_in_names.sql`
has such names for 15 kinds of object, and moved from and to 16.4 unchanged.

**Test.** tests/unit/postgres/test_psql_selection.py and tests/postgres/objects/test_old_psql.py.
