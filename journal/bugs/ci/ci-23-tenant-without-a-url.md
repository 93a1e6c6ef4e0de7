# ci-23: The tests' connection helper failed while no agent answered

**Found by** a model that read the tests for races. It reproduced the error by restarting both agents 8 s late. No run has failed this way.

**Cause.** The helper was wrong. It waited for PgBouncer, but read the tenant's URL only once. The list omits that URL if no agent answers within 2 s,
as during the takeover that follows many tests' faults.

**Fix.** `connect_to_tenant` also waits for the URL. No assertion changed.

**Test.** `test_connection_helper_waits_for_a_url` in tests/postgres/adoption/test_tenant_listing.py.
