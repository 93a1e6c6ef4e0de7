# history-9: A source that had lost its handoff was a second writer

Found by the `history` tester, a model.

**Symptom.** A source with one member restarted from just before a handoff that the catalog had not seen. While the target
was paused, it denied a row of the target, and acknowledged a write that was later gone.

**Cause.** The ledger check took a target that did not answer for one that was not activated.

**Fix.** The verdict lists such copies. A stand-in member refuses their requests, and asks again until the target has answered
or is declared lost. A PostgreSQL server that is known to lack commits waits as a whole, because direct clients bypass the agent.
A promoted standby does not, because it has the freeze. Aborting the move instead would have failed moves at each restart.

**Second fix.** A target that answered as prepared could still be activated by a token in transit. Such a copy is now held too,
until the source repeats the handoff. After 2 s without one, the verdict cancels the move. Once the source reports its abort, the
verdict revokes the import, and releases the copy. The workflow also revokes the import before it records such a source's abort.

**It caused a bug.** A stand-in member's hold ended only with the next verdict. If the orchestrators died meanwhile, the source completed the
handoff but refused requests instead of redirecting them. Only an active copy is refused now. After an abort, the release still needs the
control plane, like the restart itself: the target forgets a tenant that has left it, so only the catalog can exclude a successor.

**Rejected.** Revoking at the first verdict is unsafe: a delayed duplicate of the request could delete an import whose handoff is committing.

**Cost.** A moving tenant of a restarted single member is unavailable while its target is. If the target is prepared and the move
is paused or partitioned, the tenant waits about 2.5 s longer, and the move rolls back. One more field in an RPC.

**Test.** tests/unit/orchestrator/test_delayed_tokens.py, tests/faults/test_forgotten_handoff.py, and `test_restored_source_waits_for_the_target_of_its_open_move` in
tests/postgres/recovery/test_old_disks.py.

On PostgreSQL, the first version also kept a promoted standby from serving if it had restarted before its promotion.
`test_standby_count.py` showed that. A copy whose freeze it has inherited is closed anyway, and now holds no other tenant.
[record-1](../cutover/record-1-restarted-postgres-source.md) has since replaced the wait of the whole server.
