# connector-4: An idle client kept its tenant from moving

**Found by** the `connector` tester, a model. After a failed `COPY FROM STDIN`, or a change from session to transaction pooling, every cutover
failed with "a transaction through PgBouncer stayed open".

**Cause.** PgBouncer keeps that client's server connection `active` until its next query, and the cutover waited for it.

**Fix.** When a pause times out, the supervisor asks the agent which of those backends are idle. The next attempt does not wait for one that has sent
nothing since. The source's fence then treats it as a direct connection, and ends it outside a transaction.

**Cost.** One failed pause, and that client is disconnected.

**Pipelines.** One that always has a statement in flight never releases its server. With session pooling, a client that has started another
transaction during the pause now stays stopped unless its backend waits for it, so its pipeline drains.

**Remainder.** With transaction pooling, such a tenant does not move. Stopping its client there was tried on PgBouncer 1.18, and reverted.
All 10 moves succeeded, but three committed only the second statement of a two-statement batch. If the stop falls inside a batch, PgBouncer
releases the server after the previous batch's reply, and sends the rest to the target. The supervisor cannot see a batch's end, as it may be encrypted.

**Test.** `test_idle_client_that_keeps_its_server_connection_prevents_no_move` in tests/postgres/pgbouncer/test_pooled_clients.py.
`test_session_whose_pipeline_never_drains_prevents_no_move` in tests/postgres/cutover/test_dependent_sessions.py.
`test_tenant_moves_while_a_pipeline_never_drains` in tests/postgres/known_issues/test_open_outage_bugs.py shows the remainder.
