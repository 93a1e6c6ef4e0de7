# tools-5: A library block that ran `COMMIT` or `ROLLBACK` itself kept unconfirmed reads

**Found by** the tester of the operator's tools, a model, who read the fix of audit-3. The block read a row that no standby had, and succeeded at once.

**Cause.** A block that had no open transaction at its end only released the cutover's lock.

**Fix.** It first commits an empty message, which waits for the standbys.

**Cost.** One round trip and one synchronous commit for such a block.

**Test.** `test_library_block_that_reads_an_unreplicated_row_fails` in tests/postgres/failover/test_lost_commits.py.
