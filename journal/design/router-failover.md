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

## The resulting rules

| Event | Behaviour |
|---|---|
| The tenant is not cached | Looks it up at an orchestrator. Concurrent misses share one request. |
| The tenant is frozen for a cutover | The write waits at the source. |
| The source has handed the tenant off | Follows the redirect and delivers its token, which activates the target. |
| The server does not know the tenant, or does not answer | Looks the tenant up again. |
| A request has no reply for 0.1 to 0.2 s | Holds new requests to that server and probes its primary, and after 0.5 s its standbys too. |
| Several primaries are slow, or the router is short of CPU | Learns of new primaries from lookups, and probes at most one server's standbys. |
| The primary has changed | Repeats reads and held writes there. Writes in flight get 504. |
| The control plane is down | Cached routes and redirects keep working. Other tenants get 503. |
| The catalog is being rebuilt | A tenant without a route gets 503, never 404. |

A router's name selects its orchestrator, which caches the last 200,000 routes that it was asked for.
A restarted router therefore costs the catalog few reads. After any stale route, a router bypasses that
cache for 5 s. Only a read of the catalog can find that a tenant does not exist.

Each router long-polls one orchestrator for the changes after the catalog revision that it has
applied. With `feed = false` under `[routing]`, it asks once per `refresh_interval_s` instead. It
is not sent new tenants. While the orchestrator that runs the moves has at least 20 routers and 8 open
moves, it refuses one poll of each router every 2 minutes, so that they use other orchestrators.

An orchestrator keeps at least the last 100,000 changes since its own start. A router that is
further behind, or whose revision is from before a catalog restart, keeps serving from its cache
and looks its routes up again in the background.

- Each router has at most 4 MiB in flight to a server, and a stand-in primary 8 MiB. A request counts
  as 8 KiB plus its value. These windows shrink while most replies take more than 0.5 s, or
  60 ms on PostgreSQL.
