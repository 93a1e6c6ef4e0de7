# pgfault-12: agents could not take over a server without free connections

- **Found by** the pgfault tester, a model.
- **Symptom.** Clients filled the target's `max_connections`, and its agent died after the handoff. Both copies stayed closed, the agents took over 356 times, and then exited.
- **Cause.** A generation opened more sessions than the 3 reserved ones, and took a refused connection for a lost server.
- **Fix.** After a refusal, `SessionPool` makes callers wait for a session in use, and closes the session that only refines the load figures. The confirmation of the generation then uses the ledger's session. A failed connection refuses a ledger record instead of ending the generation. An agent works with two connections.
- **Rejected.** A session only for the confirmation would need all three reserved connections, so an operator's `psql` would stop the agent.
- **Cost.** With two connections, all queries of an agent take turns. No copy can start until more are free.
- **Test.** `tests/postgres/operations/test_connection_exhaustion.py`.
