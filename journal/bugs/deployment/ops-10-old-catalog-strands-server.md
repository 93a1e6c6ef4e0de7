# ops-10: An old catalog leaves a refilled server `rebuilding`

Found by a model that tested deployments.

**Symptom.** With a catalog from during the conversion hook, no command could free the server.

**Cause.** The catalog lacked the hook's success, so the campaign tried to seal the server and run the hook
again.

**Fix.** A later incarnation that has tenants has finished its conversion, and is activated. A campaign whose
converting server a recovery has found in use ends as cancelled.

**Test.** `tests/simulation/operations/test_goals.py`.
