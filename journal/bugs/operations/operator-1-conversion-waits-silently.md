# operator-1: A conversion waited for a stopped PostgreSQL, and `status` reported nothing

Found by the tester of the operator's tools, a model.

**Symptom.** A hook had stopped PostgreSQL when its agents restarted. The rebuild stayed `running`, with "No problems".

**Cause.** Only a serving agent runs a hook. The workflow retried without a blocker, and `status` omits a converting server's problems.

**Fix.** After 10 s of failures, the operation is `blocked` with the agent's problem. If the operation is paused or cancelled, `status`
lists the server's own problem.

**Rejected.** Rerunning the hook without PostgreSQL: a restarted agent cannot know whether the server has got new data since the hook stopped it.

**Cost and remainder.** The operator must start PostgreSQL. An agent that keeps running after a failed hook still reports the stopped server
as healthy, beside `conversion_failed`, because it must take the retry.

**Test.** `test_restarted_agents_report_that_the_conversion_waits_for_postgres` in `tests/postgres/operations/test_conversion_checks.py`.
