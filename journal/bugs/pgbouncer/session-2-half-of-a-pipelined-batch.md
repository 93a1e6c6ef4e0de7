# session-2: A cutover commits half of a pipelined batch (open on PgBouncer 1.18)

**Found by** the tester of the session pooling fixes, a model. With transaction pooling, a client sent the first `INSERT` of a batch before the reply to
the previous batch, and the second 0.3 s later. In 4 of 4 moves only the second committed, without an error.

**Cause.** PgBouncer 1.18 counts only `Sync` messages. It releases the server connection at the previous batch's reply, with the next batch's implicit
transaction open, and `PAUSE` closes that connection. Without a move, another client of the pool split 1 of 41 batches.
From 1.21, PgBouncer keeps the connection while any request is outstanding (read in its source).

**Not fixed here.** The supervisor cannot see a batch's end, and PgBouncer has released the connection before a pause begins.
Stopping the client [splits batches too](connector-4-idle-linked-client.md). Requiring 1.21 would refuse Debian 12's package.
On PgBouncer 1.26.2, the same client kept all 63 batches whole in 4 moves. Versions 1.19 to 1.25 were not run.

**Test.** `test_cutover_does_not_commit_half_of_a_pipelined_batch` in tests/postgres/known_issues/test_open_bugs.py is expected to fail before 1.21, and passes on 1.26.2.

**Outcome.** Fixed by the [gateway](../../design/gateway-data-plane.md), which keeps a backend until its batch has ended. The test is in tests/postgres/gateway/test_pooled_clients.py.
