# types-1: A table without privileges could not be used or granted after a move

**Found by** the tester of type OIDs, a model. After `REVOKE ALL` from its owner and a successful move, each privilege check and `GRANT`
on the table failed with "ACL arrays must be one-dimensional". So did `information_schema.tables` and the next move.
Such a large object, or a superuser's function after [pgcopy-18](pgcopy-18-superuser-table-grants.md), rolled the move back.

**Cause.** The import restored an empty ACL from its text or with `trim_array`. Both give an array with no dimension.

**Fix.** Each such value passes through `build_valid_acl`.

**Cost.** None. A table that an earlier move damaged needs the statement in the changelog.

**Test.** tests/postgres/objects/test_empty_privileges.py.
