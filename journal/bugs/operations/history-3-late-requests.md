# history-3: A paused orchestrator applies abandoned requests

Found by a model that checked histories of requests. Models that tested the dashboard (dashboard-10) and
reviewed the design found other routes with the same mistake.

**Symptom.** After a pause, an orchestrator unpinned a pinned tenant, recreated a deleted one, or uncordoned a
drained server. A late `accept-rollback` could accept a later loss.

**Cause.** Only five routes fenced attempts, and only if the client numbered them.

**Fix.** `RequestFence` covers every changing route. A request first writes one key, which all of its
transactions read, so a delayed commit conflicts with any later request. Each transaction then checks the
attempt number, the connection, and whether the orchestrator's lease lapsed while another one took requests.
The last check covers a connection that a proxy keeps open. A change that is only an RPC runs these checks
just before it is sent.

**Failed attempt.** Checking the connection once missed a pause inside the handler. A revision in each request
would have protected only clients that send it.

**Second fix.** A request without a later attempt that a proxy held back looked like a new one. Responses now have the orchestrator's
time, and the CLI and the dashboard date each change by it, so their own clocks do not matter. A change that took over 2.5 s is refused
if another was taken meanwhile. Without that margin, concurrent clients would keep refusing each other's changes.

**Cost and remainder.** One more commit for each change. A batch stops when its client disconnects. A pause
between the last check and an RPC is not detected, nor a shorter delay, nor one that a step of the orchestrator's clock hides.
A late request without the header has the same bytes as a new one on an idle connection, so no server can refuse it.

**Test.** `tests/operator/test_abandoned_requests.py`, `tests/operator/test_dashboard_operations.py`, `tests/unit/orchestrator/test_concurrent_requests.py`.

**Outcome.** [Revisions and tickets](../../design/admin-revisions.md) replaced the time header. A request that discards data needs `If-Match`.
