# pgfault-4: A partial reinstallation erased a refilled server

**Found by** the `pgfault` tester, a model. At the next restart, every instance was empty.

**Cause.** An instance erased itself if any peer reported a later installation.

**Fix.** That now needs a ready majority, or the only peer, with another system identifier. A direct request
checks the stored incarnation. A lone erased instance rejoins after 10 s. Cost: the hook fails if two
instances with data cannot start.

**Test.** `test_reinstallation_of_one_standby_does_not_spread` in tests/postgres/operations/test_reinstallation.py.
