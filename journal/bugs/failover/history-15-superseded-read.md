# history-15

- Found by: the tester of the area `history`, a model.
- Symptom: An open library block read a superseded primary.
- Cause: Only its start was confirmed.
- Fix: Its commit is confirmed too. Cost: a round trip, and a quorum wait for reads.
- Test: `test_library_block_that_reads_an_unreplicated_row_fails` in tests/postgres/failover/test_lost_commits.py.
