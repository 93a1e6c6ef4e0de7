# ci-32: A test partitioned a server before its standby's start was recorded

**Found by** one of three full runs. `test_route_does_not_return_to_a_superseded_primary_when_its_successor_fails[False]` kills the orchestrators and promotes
the standby, and the second agent never took over.

**Cause.** The test was wrong. Without the catalog, an agent takes over only an instance that has kept running since it was checked. The leading agent
records a standby's start within 0.5 s after it begins to stream. The test restarts both instances, and cut the leading agent off as soon as the standby streamed.

**Fix.** The test first waits until both starts are recorded. Its assertion and timeouts are unchanged.
