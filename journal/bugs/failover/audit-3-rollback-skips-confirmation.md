# audit-3: A library block that ended with `psycopg.Rollback` kept unconfirmed reads

**Found by** the tester of recorded histories, a model, by reading. In a test, the block read a row that no standby had, and ended without an error.

**Cause.** A block's reads are confirmed at its commit. psycopg suppresses `Rollback`, so such a block succeeds without one.

**Fix.** After that rollback, the library commits an empty message, while it still holds the cutover's lock.

**Cost.** One round trip and one synchronous commit for such a block.

**Tests.** `test_library_block_that_reads_an_unreplicated_row_fails` and the next test in tests/postgres/failover/test_lost_commits.py.
