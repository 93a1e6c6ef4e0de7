# Bugs: Intermittent test failures

- [ci-1: A clone lost its WAL before its slot existed](ci-1-clone-before-slot.md)
- [ci-3: The statement of a client that cancelled and disconnected kept running](ci-3-dropped-cancel-request.md)
- [ci-4: A move that a type change rolled back did not name that cause](ci-4-unnamed-type-change.md)
- [ci-5: An instance that waited for a rewind blocked every promotion](ci-5-rewind-blocks-promotion.md)
- [ci-6: A crashed postmaster's PID kept its instance from starting](ci-6-stale-pid-file.md)
- [ci-7: `status` omitted PostgreSQL's held copies](ci-7-held-copies-not-reported.md)
- [ci-8: An agent survived a test's kill](ci-8-reused-pid.md)
- [ci-9: A former primary's error blocked a refill](ci-9-stale-usage-problem.md)
- [ci-10: `down` failed with a missing `/proc/PID/stat`](ci-10-missing-stat-file.md)
- [ci-11: A test's move finished before its target was killed](ci-11-takeover-before-a-kill.md)
- [ci-12: A test's wait for a promotion was cancelled by the standby](ci-12-snapshot-on-a-standby.md)
- [ci-13: A test's own pause made a router shed a request](ci-13-long-pause-at-a-failpoint.md)
- [ci-14: The object tests gave a dry run only 5 s](ci-14-dry-run-timeout.md)
- [ci-15: A PgBouncer outlived its supervisor, and kept the port](ci-15-orphaned-pgbouncer.md)
- [ci-16: The tests allowed a tenant list exactly the time that a silent agent adds to it](ci-16-tenant-list-timeout.md)
- [ci-17: Three tests failed after a stall of 1.2 s in their first cutover](ci-17-stall-before-a-lock-holder-ends.md)
- [ci-18: A test missed the clone that it had to pause](ci-18-missed-clone.md)
- [ci-20: A test's elapsed time omitted a commit](ci-20-start-time-after-setval.md)
- [ci-21: Three more tests could lose their paused agent to a takeover](ci-21-takeover-in-three-more-pauses.md)
- [ci-22: Tests gave a creation, an adoption or a move's submission only 5 s](ci-22-short-timeout-for-creations.md)
- [ci-23: The tests' connection helper failed while no agent answered](ci-23-tenant-without-a-url.md)
- [ci-30: A fast token rotation sent a token that the orchestrator had not yet read](ci-30-token-sent-before-its-reload.md)
- [ci-31: The garbage of earlier simulations stalled a test](ci-31-garbage-collection-pause.md)
- [extended-1: A restarted orchestrator answered that no server has the capacity](extended-1-first-heartbeats.md)
- [extended-2: The fault harness raised `KeyError`](extended-2-corrupted-overload-tenant.md)
- [extended-3: A PostgreSQL instance had two supervisors](extended-3-duplicate-process.md)
- [extended-4: A restarted stand-in member exited on a busy host](extended-4-slow-worker-exit.md)
- [extended-5: Three equal schemas shared no template](extended-5-unshared-template.md)
- [extended-6: An agent did not remove its rules from an edited `pg_hba.conf`](extended-6-hba-line-ends.md)
- [extended-7: A migration failed just as a move yielded to it](extended-7-dropped-read-view.md)
- [ci-32: A test partitioned a server before its standby's start was recorded](ci-32-unrecorded-standby.md)
