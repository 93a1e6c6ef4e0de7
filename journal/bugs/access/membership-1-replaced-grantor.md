# membership-1: A return replaced a correct grantor with the superuser

**Found by** the tester of roles, a model. The fix of [application-1](application-1-lost-grantor.md) caused it. A tenant returned from a server
that lacked its group's administrator. That role's `REVOKE` then only warned.

**Cause.** The superuser stands in for a lost grantor, and the return took it for the real one. An earlier release's move loses every grantor.

**Fix.** The target keeps its own grants if together they have the options of the source's grant by the superuser.

**Cost.** If a superuser really replaced a grant while the tenant was away, it needs `GRANTED BY` after the return, as in earlier releases.

**Test.** `test_return_keeps_a_grantor_that_the_other_server_lacks` in tests/postgres/access/test_administrators.py.
