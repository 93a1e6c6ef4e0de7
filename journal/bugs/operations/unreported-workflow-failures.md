# Failing workflows are only logged

Found by a model that reviewed the design.

**Symptom.** A creation, deletion or removal could fail forever while `status` was clean. An error of the
rebalancer ended the orchestrator.

**Cause.** Only moves and operations reported failures.

**Fix.** After 10 s of failures, the engine lists `workflow_failing`. The owner publishes that with its lease,
so every orchestrator shows it. The rebalancer reports its errors there too, and continues.

**Test.** `tests/simulation/operations/test_goals.py`.
