# The connection budget

## The problem

The first gateway gave each process that had reported in the last 3 s an equal share of three quarters of `max_connections`. Reading the code
showed four ways to exceed that sum or to waste it:

- A partitioned gateway kept its share, while the others divided the whole budget again after 3 s.
- A new gateway got its share at once, and the others never closed the backends beyond their smaller one.
- A new agent knew no gateway, so it gave the whole budget to the first that asked.
- A gateway with one idle tenant took as much as one with 4,000 busy ones.

## Who decides

| Option | Result |
|---|---|
| The server: the login check of each new backend counts `pg_stat_activity` | It needs no state, but the backend has already connected. A tenant's role cannot tell a gateway's backend from a direct client's, so direct clients would starve the gateways. Not built. |
| A fixed share for each configured gateway | Safe only until one is added. With 100 gateways, each has 3 connections. Not built. |
| Quotas that never expire | Safe, but a lost host that had the whole budget leaves nothing for the fallback in its tenants' URLs. |
| Quotas that expire | A gateway could open no backend while both agents are down, which works today. |
| **A quota that expires after 5 s, of which a reserve does not** | Built. The reserve is at most `budget / (gateways + 1)`. |

The agent charges each process the most that it may have: the larger of its new quota and what its request says that it holds. So a decrease
counts only after the next request has confirmed it. A gateway has one request in flight and numbers them, so lost and delayed messages are harmless.

An increase is stored before it is granted, in an unlogged table. That table lives exactly as long as the backends do, and its commit waits for no standby. The write
also fences a superseded agent, which can only extend quotas, by the time that remains since it last confirmed its generation.

`test_quota_table.py` simulates lost replies, delayed requests, partitions, new gateways and new agents. The peak equals the budget in its 30 runs, and exceeds it once the
table is not stored.

## Reclaiming a silent gateway's quota

After the expiry, a gateway opens backends only below its reserve. So it has at most the larger of the reserve and its backends that existed at the expiry. The agent
cannot identify those, so it counts every client that was connected then and that no other gateway has claimed. Direct clients make that too high, never too low.
Each backend has TCP keepalives, so a lost host's backends end after 30 s instead of two hours.

The reserve is released on evidence only: a process at the gateway's address says that the former one has ended, or the gateway has left the fleet file.
That one question replaced a release message, which can be lost, and a rule for restarts.

**Not built: ending a paused gateway's backends.** They may be serving clients, as when only the agents are cut off. `status` names the gateway instead.

## Dividing the budget

Max-min fairness is applied three times: to the recently used backends and the queues, then to the idle backends, and then to the rest, of which one part stays
free. Without the second round, a lone gateway with 375 idle backends would lose half of them. Without the free part, a new gateway would wait for a renewal of each other one.

Within a gateway, pools used to take turns, and a released backend stayed in its pool unless another pool's client had waited 0.1 s longer than that pool's first.
So a tenant with a queue of 5 s made every other tenant wait 5 s, and a tenant with ten roles had ten turns. Now the tenant with the fewest backends is served first.
A backend serves its own queue for its first 0.1 s, because a replacement costs the server about 11 ms.

Idle sessions are found by comparing each backend's count of batches between scans, so a query pays nothing for that.

## More active tenants than connections

A backend serves one database, so the budget keeps the server safe but cannot make this case cheap. On 4-core VMs, 1,000 active tenants sent 200 Zipf-distributed requests a second against a budget
of 225. No request failed, but about every second one needed a new backend. The gateway used 70% of a core, and the logins with TLS and SCRAM saturated the primary.
Evicting by frequency instead of recency should lower that share; it was not tried.

## Wrong guesses

- A primary that restarted at its own address counted as the same one, so a pool with a waiter kept the closed quota of the former run, and its logins hung. A tester, a model,
  found that by restarting PostgreSQL under load. Another quota now means another primary.
- A gateway that no running gateway listed first counted as removed. But the others do not list a new one until they restart, so a new gateway that was then
  partitioned would have lost its reserve and still used it. A removal now needs a gateway whose list once had the address.
- The first test used `max_connections = 40`, and hung. The agents and their monitors need more than the remaining quarter, so the server refused the last backends.
  The budget is a limit, not a reservation: a gateway still has to queue when the server reports too many connections.
