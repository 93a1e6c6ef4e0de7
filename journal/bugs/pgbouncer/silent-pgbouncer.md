# A silent PgBouncer holds every move of its shard

Found by a model that read the journal and the documents.

**Symptom.** With one PgBouncer's host paused or cut off, a drain waited until the fleet file was edited.

**Cause.** Only a refused connection counted as serving nobody.

**Fix.** Orchestrators and agents also send a request to its client port. After 20 s without a reply, each goes on
without it. The source's fence keeps it from writing to the old copy, and its sidecars load the new routes when it
returns.

**Remainder.** A PgBouncer that answers clients, but whose sidecars do not, still holds the moves, because its clients
would be left on the old copy. One that reaches its clients and servers, but no orchestrator or agent, gives those
clients errors for the moved tenants until that ends.

**Test.** `tests/postgres/pgbouncer/test_pooler_faults.py`: `test_move_goes_on_without_a_paused_pgbouncer_which_then_follows_it`.
`tests/postgres/failover/test_partitions.py` has an expected failure for a PgBouncer without the control plane.

**Outcome.** No move waits for a silent [gateway](../../design/gateway-control-plane.md), and it has no sidecars. One that reaches no agent or orchestrator still cannot learn a new route. Tests: tests/postgres/gateway/test_pauses.py.
