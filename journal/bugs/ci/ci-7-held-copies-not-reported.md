# ci-7: `status` omitted PostgreSQL's held copies

**Found by** a full test run. A model traced it in the logs.

**Cause.** Each new primary cleared the stand-in's holds, and with them the problems that the PostgreSQL driver had set.

**Fix.** Only a service that keeps holds clears them, at no cost.

**Test.** tests/postgres/cutover/test_unknown_handoffs.py.
