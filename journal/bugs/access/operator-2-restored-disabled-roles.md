# operator-2: No tenant could return to a server whose roles `pg_dumpall` had restored

**Found by** the `operator` tester, a model. An upgrade campaign was blocked with "role is NOLOGIN" for each tenant.

**Cause.** The record that an agent disabled a role is keyed by its OID, and a dump loses that. See [campaign-11](../operations/campaign-11-disabled-roles.md).

**Fix.** A move treats a role like a disabled one if it has neither `LOGIN` nor a password on the target, and no database there uses it. It gives
that role no more than it would give a missing one.

**Remainder.** `tenant create --owner` and `tenant adopt` do not enable such a role, because they cannot tell it from a group.
Two fixes were rejected without a change of code. Copying another server's login of that name would give its password access to a group's new tenant.
A role setting that survives a dump would outlast an operator's `ALTER ROLE ... LOGIN`, and later turn a suspension into an agent's.

**Test.** `test_disabled_role_that_a_dump_has_restored_gets_its_login_back` in tests/postgres/access/test_roles.py.
