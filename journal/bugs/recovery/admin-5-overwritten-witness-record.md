# admin-5: A namesake's deletion let the first deleted tenant return

**Found by** the tester of the operator's tools, a model. A tenant was deleted, and its name was used and deleted again on another server.
After a catalog loss and a restore of the first server, the first tenant was live, and `status` reported nothing.

**Cause.** The fix of [witness-1](witness-1-deletion-removes-a-namesake.md) stored one deleting server for each name, which the next deletion replaced.

**Fix.** A witness keeps the last deleted epoch for each name, server and incarnation, until the name's floor is pruned.

**Cost.** One entry in the ledger for each server on which a name was deleted.

**Test.** `test_deletion_of_a_namesake_keeps_the_earlier_evidence` in `tests/unit/orchestrator/test_witnesses.py`.
