# membership-4: A lost grantor in a nested group, and two unhelpful errors

**Found by** the tester of roles, a model.

- **An owner's `REVOKE` only warned** if its group was a member of a shared group, and the login already existed on the target. The group counted as
  another database's, whose grantors are kept. A group that the move creates now always gets the source's grantors.
- **The `REVOKE` in a refusal failed** if the member had granted the group to others. It now ends with `CASCADE`.
- **A move to version 15 rolled back with a syntax error** for a membership with its own `INHERIT` or `SET` option, such as a creator's. Version 15 cannot
  store it, and a plain membership would give more access. The refusal now names the membership and the fix.

No cost.

**Test.** The tests marked membership-4 in tests/postgres/access/test_administrators.py.
