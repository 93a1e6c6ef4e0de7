# deploy-2: A waiting command blocks `supervise`

Found by a model that tested the deployment.

**Symptom.** While `restart` waited, `supervise` restarted nothing, not even the process that `restart` waited for.

**Cause.** Both needed the state directory's one lock.

**Fix.** A second lock covers the starting and stopping of processes. A command releases it while it sleeps in its
wait, and `supervise` needs only that one. Releasing the first lock instead was rejected: the waiting command would
later write its old `deployment.json` over a newer one. `supervise` also looks for exited processes itself now,
because the helper that it used returns nothing with `TENANTSHIFT_API_URL`.

**Cost and remainder.** None.

**Test.** `tests/operator/test_commands.py`: `test_supervisor_restarts_a_process_while_another_command_waits`.
