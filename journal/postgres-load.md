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

The failed requests are probably due to the overloaded machine. The 95% is unexplained. No logs were kept.

## Wrong guesses

- One tenant is too hot to balance: it has 213 requests/s, and the mean server has 250.
- Reads and writes count differently: a busy tenant's rate settled within about 5% of the offered one.
- Frequent samples compound the error of the median: the whole rebuild took only seven.
