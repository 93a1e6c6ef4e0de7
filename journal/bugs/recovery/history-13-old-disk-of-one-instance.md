# history-13: A single PostgreSQL instance served an old disk

Found by the `history` tester, a model.

**Symptom.** The instance restarted from a 30 s old snapshot. It served without 100 acknowledged writes, and
`status` listed no problem.

**Cause.** The catalog compares the ledger's position, which tenants' writes did not advance.

**Fix.** Every 0.5 s in which a transaction with an ID has ended, the agent commits the next position, without a
record. WAL is ordered, so a disk with that position has every earlier commit. Reporting the WAL position was
rejected: a restarted server writes new WAL at the same positions before an agent can read the old end.

**Cost and remainder.** Two small commits a second on a server with writes. Writes after the last such commit
that an agent has seen, or made while no agent ran, leave no evidence.

**Test.** `test_old_disk_that_lacks_only_a_tenants_write_is_quarantined` in tests/postgres/recovery/test_old_disks.py.
