# witness-1: A returning server's old deletion removed a live tenant of that name

Found by a model that tested the second fix of [recovery-2](recovery-2-disk-before-recovery.md), which caused it.

**Symptom.** After `region resume --forget-absent-servers`, a deleted tenant's name was used again. When the absent server returned, the new
tenant was fenced, and got 404.

**Cause.** A rebuild removed every active copy at or below a deleted epoch, but epochs recur once servers are forgotten.

**Fix.** A witness also stores the server and incarnation that deleted the copy, and only a copy there is removed. That server's own
epoch floor excludes a namesake, unless its disk is old.

**Rejected.** Skipping many epochs when servers are forgotten: the next loss of the catalog forgets that step too.

**Cost and remainder.** One more table in the ledger. A tenant that moved before its deletion returns if the catalog and its earlier
server are both old.

**Test.** `test_forgotten_servers_deletion_does_not_remove_a_later_namesake` in `tests/unit/orchestrator/test_witnesses.py`.
