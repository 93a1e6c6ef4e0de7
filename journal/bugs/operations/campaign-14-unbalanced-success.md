# campaign-14: `rebalance` and `fill` succeed without their goal

Found by a model that tested campaigns.

**Symptom.** Both exited 0 with 12, 12 and 0 tenants.

**Cause.** An empty plan counted as success, although it had left out a server.

**Fix.** A rebalance is blocked while an active server is down. Any balancing is blocked if it needs a server
without inbound slots. A fill whose server is not `active` ends as cancelled.

**Cost and remainder.** A dead server must be cordoned before a manual rebalance can run.

**Test.** `tests/simulation/operations/test_goals.py`.
