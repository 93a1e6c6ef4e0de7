# ci-11: A test's move finished before its target was killed

**Found by** a full test run on a busy machine, once. A model traced it in the logs.

**Cause.** The test was wrong. It paused the source's agent and took 4 s to kill the target. The other agent took over and activated the target,
so `declare-lost` correctly listed the tenant as lost.

**Fix.** `test_retired_copy_is_revived_when_the_target_is_lost` stops that agent until the target is dead. Its assertions are unchanged.
The other tests that kill a process, create a database or change a role during such a pause, and need the same agent afterwards, use `stop_standby_agent`.
So does every pause in test_pooled_clients.py and test_dependent_sessions.py, where a stall of the machine had the same effect.
