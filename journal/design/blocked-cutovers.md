# Cutovers that a tenant blocks

## Problem

A tenant that always held an advisory lock or a prepared transaction, had a transaction of hours, or kept updating a large table without a key
never moved. Each attempt copied everything, waited 60 s, and discarded the copy. One such tenant blocked its server's rebuild, although a
pause may last 3 minutes.

## Decision

The driver raises `CutoverBlockedError` for these causes, and the move escalates in steps. Each step is a new run of a [staged move](staged-moves.md), so
its parameters are constant, and the catalog records it before any server acts on it.

| Step | Cost for the tenant | Clears |
|---|---|---|
| Retry, then stage and resume | None | A blocker that ends by itself |
| After the deadline: hold new locks, and wait 30 s instead of 1.25 s | One long pause | Overlapping jobs, two-phase commits, a slow last round |
| With an explicit option, after one such run has failed | Its sessions and open transactions | A permanent lock holder, a forgotten transaction |

- **When to stage.** Waiting holds two slots, and resuming compares every row. A run therefore waits as long as its own work took, and at least 20 s.
  Neither cost can then exceed twice the optimum.
- **Sessions end only in the second escalated run.** In the first version the option applied from the deadline on, and would have rolled back
  transactions of 10 s that the longer pause lets finish.
- **A move that only balances rolls back at the deadline.** Otherwise the rebalancer could pause a customer for 2 minutes to improve a figure.
- **The fence waits for every prepared transaction before it ends any session.** It used to wait only for older ones, end the sessions, and then
  find a newer one. Direct clients lost their connections in an attempt that could not succeed.
- **The pause after the deadline is a setting.** With a constant 120 s and a deadline of 3 s, a test's idle transaction was younger than the grace of 30 s.
  The move paused the tenant for 30 s in vain, and rested for 2 minutes. With the default deadline, a blocker that old causes no pause.

## Measurements

`tests/postgres/cutover/test_blocking_tenants.py`, one run each on an overloaded machine, with a deadline of 3 s. Jobs last 1.5 s and overlap.

| Tenant | Stagings | Write pause | Client errors |
|---|---|---|---|
| Overlapping write transactions | 3 | 1.3 s | 0 |
| Overlapping prepared transactions | 2 | 1.4 s | 0 |
| 100,000 rows without a key, updated every 10 ms, with a limit of 20 ms | 2 | 0.66 s | 0 |
| A permanent lock holder and an open transaction, with the option | 5 | 4.2 s | Both sessions end |

With default settings, in one run of `tests/postgres/operations/test_difficult_tenants.py` from version 15 to 18, the tenants with overlapping advisory locks
and prepared transactions moved about 2 minutes after the ordinary ones. Their write pauses were 0.14 s and 5.1 s, and no client had an error.

## Wrong guesses

- The first lock test lost its lock without an error. The test fleet used `transaction` pooling, which resets a backend between statements.
- A worker that unlocks and at once locks again took 371 s to move. The gateways let a known holder take further locks, so that it cannot deadlock, and
  their list of holders was 50 ms old. A holder's next lock now waits for a list that was read after it began to wait.
