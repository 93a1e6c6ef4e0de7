# Moves and conversions without one zone

## The problem

A cutover needed every standby of both servers. A lost zone takes one from each server, so a campaign was `blocked` until the zone returned,
although every server still committed. A conversion and the end of a staging each waited for every instance too.

## Moves

| Rule | Result |
|---|---|
| Every standby (before) | No source and no target is left. |
| Any quorum | A tenant could go from three live copies to two, for a move that nobody needs urgently. |
| **A degraded target needs its synchronous quorum, and as many live standbys as the source** | Chosen. A complete target is accepted as before, whatever its size. |

A degraded source needs only its quorum, because no promotion then lacks the handoff. An asynchronous server has no quorum, and keeps the old rule.
So does a server whose operator has set `standby_count`. A silent standby must be disconnected before it counts as absent, or the cutover's own commit would wait for it.

The first design stored the source's count at the cutover, and required it before the retired copy's deletion. A zone that is lost between the two would then block the drain
for good. The deletion now compares the present counts, so it never reduces a tenant's live copies, and needs no stored field. Without a report from the source, it needs every standby.

The planner avoids a degraded server only while another one has more live standbys. Otherwise a lost zone would leave no server for a chain or a fill.

## Conversions

The first instance initialized a server once all others were empty. That rule gave one initializer, and protected a server with two lost disks from being initialized again.

| Need | With a majority |
|---|---|
| One initializer | The hook names it in the `Installation`, with a number above each that the majority has. Two majorities share an instance, so no number has two initializers. |
| No initialization after lost disks | The permission is only in the initializer's memory, and comes from a hook, so from a sealed server. |
| The first promotion | It needed a third answer. A data directory that this process has just created, and that is still on timeline 1, has no commit to lose. |
| The absent instance does not count | It has another system identifier, so it cannot stream. It erases itself once a majority runs a later installation, now also if it is still a primary. |

## Staging

With an instance absent, `fsync` stays on. The ledger stores `FsyncDisabled` before any instance is told to turn it off, so without that record the sync needs no absent instance.

The hard case is an instance that is lost with `fsync` off. If it has only been cut off, it returns with `fsync` still off, streams, and confirms tenants' commits that its disk lacks.

| Option | Result |
|---|---|
| Wait for it (before) | A chained campaign has such a server for much of its time, and would stop. |
| Sync the majority, and let the instance sync when it returns | It confirms commits between its reconnection and that sync. |
| The instance stops itself after a silence | A paused host resumes streaming before its supervisor runs. |
| Remove it from `synchronous_standby_names` | That must survive promotions, clones and lost disks, and the instance must not be promoted either. |
| **The majority erases the server** | Chosen. It costs the staged copies, and the new system identifier excludes the instance without a clock. |

A restarted instance still needs every peer's seal, because its disk may be old. A primary that has run since it turned `fsync` off is current, and its open phase proves that the server has no tenant.
The staging model has this step, with probes that miss a peer, and finds no harmed tenant. It does not check that the server then recovers, because it lacks the clone from another installation.
Tests with dropped packets cover that.

Two short steps still need every instance (O40): between `FsyncDisabled` and the next request, and between the last sync and the last close.

## A gateway's host

A silent gateway already held up no cutover. Its open transactions did: their backends lasted 30 s, with their locks. In one run, the first move took 45 s, because it was staged meanwhile.
A gateway's backends now have keepalives of 8 s. Keepalives do not run while a reply is unacknowledged, so the agent also ends such a backend after 5 retransmissions instead of 7, if its gateway's quota has expired.
`tcp_user_timeout` would also end the session of a client that reads slowly, and silence toward the agent alone would end those of a gateway that is only busy.

M10 remains. A gateway that reaches no agent cannot learn of the move, and to the source it looks like a lost one. Waiting for it is the rule that stopped the cutovers.

## Wrong guesses

- The test's client seemed to wait 34 s for the moved tenant. It was still on the lost gateway: `tcp_user_timeout` is checked only at a keepalive probe, whose default interval is 75 s.
- The files of standbys were never written back at the end of a staging with `fsync` on, because the connection asked for a primary.
