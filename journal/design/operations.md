# Operations: stored intent, one scheduler, plans in memory

## Problem

A campaign runs for weeks, across orchestrator restarts, and must keep its move slots full.
Priorities and capacity checks need one view of all queued moves.

## Decision

The catalog stores only the request and each server's stage. Plans are in memory and are recomputed
after a takeover. The server's own record is the workflow for its drain and its conversion, so
`drain` and `rebuild` share that code and a campaign only flips states. One orchestrator per region
runs these workflows. Every decision reads the operation's record in its transaction, so a stale
orchestrator cannot admit a move after a pause.

Storing the queue, and sharding admission by source, were not built. The cost of the single
scheduler is that one process does all of a region's admissions.

With 300 tenants queued in simulation, the outbound limit is over 90% used; a test asserts that. On
the reference benchmark at scale 0.2 on tmpfs, 0.1 to 0.2 s pass between the last move of one phase
and the first of the next, the seal and the conversion included.

## What went wrong

- **`max_unavailable` was checked only in memory.** Two orchestrators that both considered
  themselves the scheduler could each start a drain. The claim's transaction now checks it.
- **A drain could succeed for a server that a campaign owned,** telling the operator that a server
  about to be refilled was safe to erase. It is now refused or cancelled.
- **Every drain replanned whenever any server changed.** Ten drains on 100 servers took 544 planning
  rounds for 2,230 moves. A drain now replans at once only if one of its own targets changes, and
  otherwise after 60 s. The same benchmark then took 10 rounds.
- **Each snapshot read the usage of 30,000 tenants.** A large fleet now measures only the 8 servers
  that last had a move, and takes the others from their ledgers.
- **Continuous rebalancing moved tenants during a long `tenant seed`,** because a partly seeded fleet
  is unbalanced. Its timer now restarts while tenants are being seeded.

## Thresholds that are judgements, not measurements

One crash rolls back every open move of a server, so a plain count of rollbacks would pause
campaigns that should finish unattended. The rule counts repeats of one tenant instead.

A tenant keeps its request rate from before its move for 120 s. Its average restarts on the target,
and a burst around the cutover would dominate it. A fixed rate goes stale while the others change,
for example while their averages warm up, which is the suspected reason why 3 of 12 reference
rebuilds ended just outside the band. It is now scaled by the median change of the other tenants.
