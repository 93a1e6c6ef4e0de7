# record-1: A restored PostgreSQL source was a second writer

Found by the `record` tester, a model.

**Symptom.** A single instance was restored to just before a handoff that no orchestrator had seen. It took writes until its
target answered. This is history-9 on PostgreSQL.

**Cause.** An agent asked about undecided handoffs only if the catalog knew that the server had lost commits.

**Fix.** The server stores the start time that was last checked. After any other start without synchronous standbys, and before
clients are admitted, the target of each open export must revoke its import, which also invalidates a token in transit. The
catalog is asked too, because the disk may be from before the export. A copy without both answers is closed and stored in
`tenantshift.held_copies`, until they arrive or the target is declared lost.

**Rejected.** Asking only the target would hold a copy for ever if the backup's export names a server that has since been
removed. Asking only the catalog would miss the token.

**Cost and remainder.** After a restart of its source, a moving tenant is down while its target is, and then until the control
plane answers. A paused target delays the server's other tenants by up to 2.5 s. An agent that has kept running does not wait for
the control plane, so without one it misses a move that it has not seen at all.

**Why the outage has no fix.** Take the source's disk during a move, with no orchestrator reachable from then on.

1. The source's host and the target crash at that moment, and the source restarts.
2. The move continues, and the target acknowledges a write. Then both crash, and the source restarts from a snapshot of that moment.

The source's disk, the catalog and every running process have the same state in both. Serving the tenant is right in the first, and loses
a write in the second. A standby is no witness, because it can be restored with the primary. A catalog record before each handoff would
tell them apart, but cutovers would then stop without the control plane, which the guarantees exclude. The outage would also remain for
a crash between that record and the handoff.

**Test.** `tests/postgres/cutover/test_unknown_handoffs.py`.

**Outcome.** An agent that has kept running now also waits for the catalog, unless an instance has kept running too. The table `tenantshift.running_instances` has the start times of the checked primary and its streaming standbys. So a failover or a backend's crash still needs no control plane, while the restart of a single instance does. Waiting after every change of the start time was simpler, but would have made each failover depend on the catalog.
