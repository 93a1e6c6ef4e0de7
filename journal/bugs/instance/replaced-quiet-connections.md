# A stalled router closes quiet tenants' connections

Found by an intermittent failure of `test_backlogs_do_not_take_the_connections_of_other_tenants` on a busy machine.

**Symptom.** Busy tenants replaced the idle connections of quiet ones, although the server's limit was not reached.

**Cause.** When several timers expired together, `Semaphore.locked()` was true with free slots, because a waiter had
yet to run. A slot that such a waiter had been given was also counted as unused.

**Fix.** Both decisions count the connections and the waiters. On a clock with random stalls, 65 of 150 seeds failed
before. Correcting only the second count left 66, only the first 1, and both 0 of 400.

**Cost and remainder.** None.

**Test.** `tests/unit/postgres/test_connection_pool.py`: `test_stalls_do_not_cost_quiet_tenants_their_connections`.
