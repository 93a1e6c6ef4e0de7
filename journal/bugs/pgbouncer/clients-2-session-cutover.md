# clients-2: A session cutover pauses for 31 s and ends a transaction

Found by a model that tested the clients.

**Symptom.** With session pooling, a cutover that met a long transaction paused the tenant for 31 s, and then
disconnected that transaction.

**Cause.** The cutover switched the tenant to transaction pooling. Once a client had lost its session, only `KILL` could
undo that.

**Fix.** The pool mode no longer changes. Each client is stopped and disconnected between two of its transactions, so a
cutover that gives up only has to resume.

**Test.** `tests/postgres/pgbouncer/test_pooler_faults.py`:
`test_session_cutover_that_meets_a_long_transaction_resumes_and_keeps_it`.
