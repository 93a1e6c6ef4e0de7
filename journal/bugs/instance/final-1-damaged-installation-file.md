# final-1: A PostgreSQL instance with a damaged `installation.json` never starts

**Found by** the last tester of recorded histories, a model, whose harness had emptied that file. A promotion waited for the instance for over 140 s.

**Cause.** The supervisor exited if it could not decode the file, which has the instance's major version and its last erasure.

**Fix.** Before it serves requests, it waits for a peer with the same system identifier, and stores that one's installation. It erases nothing.

**Cost.** It still exits if all peers answer with other data or none, if it has no peer, or if it has no complete data directory.

**Test.** tests/postgres/instance/test_damaged_installation.py.
