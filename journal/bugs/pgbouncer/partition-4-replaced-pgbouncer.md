# partition-4: A replaced PgBouncer rejected valid logins

**Found by** the `partition` tester, a model. A PgBouncer with an empty directory answered `SASL authentication failed`, for 0.1 s
or for as long as the catalog was unreachable. libpq then does not try the URL's other PgBouncer.

**Cause.** It listened before a sidecar had sent any route or password hash.

**Fix.** A supervisor without stored routes lists them at an orchestrator and asks each agent once, and only then starts PgBouncer.

**Still open.** It starts without the tenants of a server whose agents do not answer within 2 s, or that a recovering catalog does
not list yet. Waiting for those would extend one server's outage to all tenants. PgBouncer cannot refuse connections by tenant.

**Cost.** Without stored routes, PgBouncer needs the catalog to start, and a silent agent delays it by 2 s. The supervisor has
three new flags. Sidecars poll and announce every 0.1 s, instead of 0.5 s, while it does not answer.

**Test.** tests/postgres/pgbouncer/test_initial_routes.py, with an expected failure for the open case.

**Outcome.** Fixed by the [gateway](../../design/gateway-control-plane.md): without a route it answers `57P03`, after which libpq tries the next host. Test: tests/postgres/gateway/test_starts.py.
