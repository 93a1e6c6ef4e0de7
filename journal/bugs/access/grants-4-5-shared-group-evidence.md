# grants-4 and 5: A private group counted as shared, and a shared one as private

**Found by** the `grants` tester, a model, in the [fix of docs 8](shared-roles-and-address-rules.md). A parent group with `CONNECT` on `postgres` let two
customers' groups merge. And a tenant could not return to the server where it had shared a group.

**Cause.** The check followed parent groups and counted every database. It ignored the arriving tenant's own departure from the target.

**Fix.** Only direct uses count, outside the maintenance database. That departure counts too, because a refused import records none for a group.

**Test.** `test_common_member_does_not_merge_the_groups_of_two_customers` in tests/postgres/access/test_roles.py, and the test after it.

**Outcome.** The [stateless check](../../design/connect-boundary.md) no longer distinguishes shared from private groups.
