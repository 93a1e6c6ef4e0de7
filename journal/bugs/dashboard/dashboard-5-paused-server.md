# dashboard-5: A paused server hides its tenants

Found by a model that tested the dashboard.

**Symptom.** The server's panel and the search gave no result, and blamed a healthy orchestrator.

**Cause.** Each such request waits 3 s for the server. The page repeated it every 2 s, and the browser's cache made
equal requests wait for each other, past the timeout of 5 s.

**Fix.** Requests bypass the cache (`no-store`), and a panel is refreshed only after its previous reply.

**Cost and remainder.** Such a panel refreshes every 4 s instead of 2 s.

**Test.** `tests/operator/test_dashboard.py`: `test_paused_server_and_its_tenant_are_shown`.
