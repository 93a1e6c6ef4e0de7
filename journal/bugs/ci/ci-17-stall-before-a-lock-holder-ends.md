# ci-17: Three tests failed after a stall of 1.2 s in their first cutover

**Found by** a model that read the tests. With the supervisor stopped for 1.2 s at `sidecar.before_pause`, 3 of 3 failed.

**Cause.** The tests were wrong. Each needs its first cutover to end an idle lock holder, and a cutover waits only 1.25 s by default.
After it gives up, the waiter is a long transaction, and the move starts no other cutover.

**Fix.** The tests run unchanged in a fleet whose cutovers wait 5 s, and pass with a stop of 3 s. They still need their first cutover.
A new test in virtual time checks that the default wait suffices. It fails with `MIN_IDLE_SECONDS = 1.3`.
A second reader noted that it mocks the agent, so the extended suite also runs the three tests with the default wait.

**Cost.** One more fleet, and about 20 s in the test whose cutover must give up.

**Tests.** tests/postgres/cutover/test_lock_holders.py and tests/unit/pgbouncer/test_sessions.py.
