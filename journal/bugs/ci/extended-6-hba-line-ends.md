# extended-6: An agent did not remove its rules from an edited `pg_hba.conf`

**Found by** a model, which ran the agents' edits against a real instance, on copies of the file as editors save it.

**How it showed.** An operator edits the file while it has a `reject` rule, in order to connect, or adds the replication rule before a start.
If that rule's line then ended in CRLF or whitespace, the agent reported no error and left it. The database stayed closed, or no standby could stream.

**Cause.** PostgreSQL ignores trailing whitespace, but the patterns that list and delete the rules required the comment to end the line.

**Fix.** Both patterns accept trailing whitespace. **Cost.** None.

**Test.** `test_hba_rules_are_removed_after_an_editor_has_changed_the_line_ends` in `tests/postgres/cutover/test_database_closure.py`.
