# sequence-1: An erased server and a catalog recovery waited for each other

Found by the `sequence` tester, a model.

**Symptom.** A drained server was erased, and the catalog came back old. All processes ran, but `status` asked for that server's
start, and the recovery never ended. `accept-rollback` was refused.

**Cause.** An empty disk of a server without tenants gets a new incarnation, which a recovery forbids. The recovery needs the
server's primary.

**Fix.** During a recovery, such a server is quarantined. `status` names it, and its latest disk or `server accept-rollback` lets
the recovery and an open rebuild continue.

**Rejected.** Starting the incarnation during the recovery. The catalog is then known to be old, so a record that says `drained`
may be from before a refill. If the real disks were only unmounted, their tenants would never be served again.

**Cost.** One command, in a recovery that needs an operator anyway.

**Test.** `tests/unit/orchestrator/test_erased_servers.py`.
