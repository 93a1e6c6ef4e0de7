# How a router finds the primary

## Problem

A write that was sent to a paused or isolated primary has an unknown outcome, and must not be
repeated. A router that learns of the failure only from a timeout sends every write of the next
seconds to that member, and each of them ends as a 504. The timeout cannot be short, because a
healthy server holds a frozen tenant's writes for up to a second.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Drawback |
|---|---|
| Try the next member after a timeout | Every write during the timeout becomes a 504. |
| Announce new primaries in the route feed | Needs the feed, which can be off, and does nothing until the promotion. |
| Request IDs, so that writes can be repeated | The IDs would have to be replicated and moved with each tenant. |
| Probe the members as soon as one request stalls, and hold new requests until one answers | A frozen tenant costs its server's other tenants one round trip each 100 ms. |

A link that has been idle for 0.5 s probes before it sends. So a stale router whose old server is
paused makes a lookup rather than an unknown write. That costs a rarely used server one round trip.

Standbys are probed only after 0.5 s of silence, or after a refusal. connections.md has the
exceptions under overload.

The probe has a long timeout of its own, and only the waiting is short. One short timeout would never
find the primary over a slow network; `tests/unit/router/test_router.py` covers that case.

## The route feed

- A router applies changes only to tenants that it has cached. An absent route cannot be stale, and
  creating 1.5 million tenants would otherwise fill every cache.
- An orchestrator publishes at most once per 2 ms of each waiting subscriber, up to 0.6 s. A small
  fleet gets routes at once, and the feed's CPU use stops growing in a large one.
- When changes were missed, clearing the caches would send every router to the catalog just after it
  restarted. A router keeps its routes and looks them up again in the background instead.
- A lookup never joins one that has been sent: that reply could deny a tenant created since.
