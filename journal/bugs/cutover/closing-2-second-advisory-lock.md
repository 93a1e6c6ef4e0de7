# closing-2: A cutover releases a job's advisory lock while its transaction waits for a second one

**Found by** the tester of the session fixes, a model. The cutover gave up, and two jobs ran at once: six acknowledged increments wrote 1, 1, 2, 2, 3, 3.

**Cause.** All idle sessions end once the others wait for advisory locks. PostgreSQL does not know that a waiter and a holder belong to one job.

**Fix.** Idle holders end only if each of them blocks every waiting transaction, because such a holder cannot belong to the waiter's job.
Otherwise the cutover gives up and is repeated. Ending only the blocker would bring back a case of session-1, and ending the waiter would abort a transaction.
The original script, with more start delays, lost an increment in 3 of 8 moves before, and in none of 14 after.

**Remainder.** A session that has written nothing and waits in `pg_advisory_lock` is exempt. PostgreSQL does not show whether it is in a transaction block,
and workers that take turns on two locks would never move. By reading, a transaction on a direct connection or through another PgBouncer outlives its job's lock too.

**Cost.** One more query while such a transaction waits. A tenant does not move while one always waits, and an idle holder does not block it.

**Test.** `test_session_keeps_its_lock_while_a_transaction_waits_for_another` in tests/postgres/cutover/test_dependent_sessions.py, whose expected failure shows the remainder,
and `test_tenant_with_waiters_for_two_advisory_locks_moves`.

**Outcome.** Fixed with the [gateway](../../design/gateway-control-plane.md): no cutover happens while any session holds an advisory lock, and the rules about dependencies are gone. Tests: tests/postgres/gateway/test_default_settings.py and test_lock_holders.py.
