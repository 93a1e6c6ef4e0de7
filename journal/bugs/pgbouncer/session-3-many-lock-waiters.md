# session-3: A session-pooled tenant with many waiters for one advisory lock did not move

**Found by** the tester of the session pooling fixes, a model. With 18 sessions that took turns on one lock, the move failed after seven pauses of 1.25 s.

**Cause.** Each waiter became the holder in turn, and was terminated only after its client had been stopped for 0.1 s. About ten fitted in a pause.

**Fix.** A client stays stopped while its backend waits for an advisory lock, and that time counts. Under that load, 13 of 13 moves succeeded,
with pauses of 0.55 to 0.93 s on an overloaded machine.

**Remainder.** The waiters still end one after another, in about 40 ms each there. With a pool larger than the default, they can outlast the pause, as 90 did.

**Test.** `test_tenant_with_many_waiters_for_an_advisory_lock_moves` in tests/postgres/cutover/test_dependent_sessions.py.
`test_tenant_with_a_large_pool_of_lock_waiters_moves` there shows the remainder.
