# membership-3: Another customer's login with `CREATEROLE` read an arriving tenant

**Found by** the tester of roles, a model. Both customers had a group of one name, whose only member was that login.

**Cause.** The check for such a collision counted a member with `CREATEROLE` only if it owned a database.

**Fix.** From version 16, it also counts if its membership has `INHERIT` or `SET`, and the tenant does not bring it.

**Remainder.** A member that has only `ADMIN OPTION` and owns no tenant can still grant itself the group. Nothing tells it from the fleet's
administrator, and counting it is [membership-2](membership-2-administrator-owns-a-database.md).

**Cost.** An administrator that is the only member of a shared group on the target must be one on the source too.

**Test.** The two `test_another_customers_*` tests in tests/postgres/access/test_administrators.py. The second is expected to fail.

**Outcome.** The [stateless check](../../design/connect-boundary.md) counts `ADMIN OPTION` as access, so the remainder is fixed.
