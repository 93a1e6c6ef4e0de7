# restore-3: A restored source with a synchronous standby was a second writer

Found by the `restore` tester, a model. It was a remainder of [record-1](record-1-restarted-postgres-source.md).

**Symptom.** A source was recovered to just before a handoff that no orchestrator had seen, and its standby was cloned again. While
the target was down, the source acknowledged a write, which was lost when the copy was fenced.

**Cause.** The agent held no copy on a server with synchronous standbys, but a clone of a restored disk lacks the same commits.

**Fix.** Each restart or promotion holds the moving copies until their targets have answered.

**Rejected.** Trusting a promoted standby that has streamed: it can have streamed from the restored primary.

**Cost.** After a failover of its source, a moving tenant is down while its target is. A paused target delays the server's other
tenants by up to 2.5 s. An agent that knows no earlier position of the server serves only once the control plane answers.

**Test.** `test_restored_source_with_a_synchronous_standby_is_no_second_writer` in `tests/postgres/cutover/test_unknown_handoffs.py`.
