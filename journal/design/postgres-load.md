# Measuring a PostgreSQL tenant's load

## Problem

Rebuilds in the reference benchmark ended 14-63% from the mean offered load, and a following `rebalance`
moved nothing. The stand-in driver uses the same planner.

## Diagnosis

One run (seed 902, scale 0.4) logged each sample of the planner beside the offered rates. The planner saw
252-278 requests/s on every server, while 191-368 were offered.

1. Quiet tenants on a move's target went from 4 to 14 transactions/s with no change in their traffic. An
   import's DDL fills the shared invalidation queue, and each idle backend then catches up in
   transactions that `pg_stat_database` counts.
2. `MoveHistory` scales a moved tenant's earlier rate by the median change of the other tenants. Most
   tenants are quiet, so that factor followed the imports: 2.29, 0.84 and 0.90, while the busy tenants
   changed by about 1.6, 1.1 and 1.0. A tenant with 123 requests/s was planned as 69.

## Options

| Option | Result |
|---|---|
| Count rows instead of transactions | Not built: one scan would outweigh any number of requests. |
| Ignore the counters during imports | Not built: a target's rates would stand still for a whole refill. |
| **Count the catch-up transactions of one idle session, and subtract them for each backend** | Alone, from 47% to 7.4% (seed 902) and from 18% to 7.5% (seed 901, scale 0.15); one run each |

The subtraction is an estimate: a busy backend catches up less often than the idle one. An idle backend
reports its counters only with its next query, so the remainder is carried forward. Five further seeds
ended at 6.7%, 7.0%, 8.0%, 8.0% (full size) and 11.8%.

The last is a miss, and was not diagnosed. The benchmark's traffic starts 15 s before the rebuild, so the
30 s averages are still rising, and they rise less for quiet tenants than for busy ones. A median weighted
by load might correct that, and was not tried.

At full size, seed 924 ran with, without and again with the change, at load averages of 50-87.

| Code | Load, from the mean | Files | Moves | Time | Failed requests |
|---|---|---|---|---|---|
| With | 8.0% | 9.2% | 68 | 145 s | 2,589 |
| Without | 27% | 95% | 138 | 279 s | 7,396 |
| With | 6.5% | 7.5% | 62 | 147 s | 0 |

The 95% is unexplained. No logs were kept.

## The 2,589 failed requests

Of those, 455 were 503s, and the load generator dropped the rest as "too many unanswered". We repeated that seed
with version 0.1.0 on an 8-core VM, with all 160 tenants at 35% of their size, and read each app server's
`/proc/PID/schedstat`. One run each:

| App servers | Running, and waiting for a core, in a drain | 503 | Dropped | Lost writes |
|---|---|---|---|---|
| Normal priority | 25-32% and 55-74% of the time | 100,496 | 122,061 | 0 |
| nice -15, nothing else changed | 31-44% and 12-22% | 0 | 0 | 0 |

The same two errors appeared, from the first seconds of the drain, and higher priority alone removed both. The
benchmark's pause probes, one for each of 16 moves, raise the offered load from 2,000 to 5,000 requests/s. An app
server is one thread, and needed 0.4 cores for its share. With 30 to 40 runnable processes it got 0.3, so its queue
grew, presumably until the router's deadline. Every dropped request was a probe's. So the cause was CPU
starvation of app servers that shared a machine with eight database servers, and not a fault of a move. The
original run had about half that overload, and this does not prove that it had no second cause.

## Wrong guesses

- One tenant is too hot to balance: it has 213 requests/s, and the mean server has 250.
- Reads and writes count differently: a busy tenant's rate settled within about 5% of the offered one.
- Frequent samples compound the error of the median: the whole rebuild took only seven.

## The gateway's resets counted as load

Four campaigns took a balanced fleet and left it 16% to 31% from the mean load, after a final refill that it did not need. The suspects
were the pause probe's bursts and the seeding. Both were wrong. A trace of the planner's samples, with 3 servers of 24 tenants and 67 offered
requests/s on each, showed 109 to 117 requests/s before any move, and 157 to 174 on a server that had just been filled.

The statement log showed why. With transaction pooling, 58% of the requests followed a reset of their backend, which is two transactions. That share depends on how many
backends the tenant has, and a tenant that has just moved has the fewest. So the error followed the order of the moves, and the refill corrected a load that did not exist.

Each gateway now reports its resets by database with its quota renewal, and the agent subtracts them like catch-up transactions. In the same run, the estimates were
61 to 75 requests/s, and 70 or 71 on every server at the end. Counting requests in the gateway instead would miss the clients that connect directly.
