# final-1: A PostgreSQL instance with a damaged `installation.json` never starts

**Found by** the last tester of recorded histories, a model, whose harness had emptied that file. A promotion waited for the instance for over 140 s.

**Cause.** The supervisor exits if it cannot decode the file, which has the instance's major version and its last erasure.

**Open, without an attempt.** A fix must clone the instance without giving up commits that only it has.

**Test.** An expected failure in tests/postgres/test_damaged_installation.py.
