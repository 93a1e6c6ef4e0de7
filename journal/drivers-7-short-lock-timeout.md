# drivers-7: A move failed a concurrent index build with a short `lock_timeout`

**Found by** the tester of clients, a model. With 200 ms, the statement failed during the first round, and left an invalid index.

**Cause.** The build waits for the move's snapshot, and the lock watchdog ended the move only after 500 ms.

**Fix.** The watchdog ends it at the first poll that sees such a wait, because the new index would roll it back anyway.
The tester's script then passed.

**Cost and remainder.** The watchdog polls every 100 ms, and other locks still wait for 500 ms. A shorter `lock_timeout` fails.

**Test.** `test_concurrent_index_build_does_not_wait_for_the_first_round` in tests/postgres/objects/test_source_resources.py
shows the remainder. No test asserts 200 ms, which a busy machine would exceed.
