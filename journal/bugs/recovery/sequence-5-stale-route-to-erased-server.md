# sequence-5: A stale route to an erased server got an SQL error

**Found by** the `sequence` tester, a model. A request for a deleted tenant got 409 with
`relation "tenantshift.server" does not exist`.

**Cause.** An agent answers requests while its hook erases the server, and an SQL error is a final refusal.

**Fix.** During a conversion, the agent reports such an error as `unavailable`, so the router looks the tenant up again.

**Cost.** None.

**Test.** `test_stale_route_to_an_erased_server_gets_a_documented_error` in tests/postgres/operations/test_failed_hooks.py.
