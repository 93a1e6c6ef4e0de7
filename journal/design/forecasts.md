# Forecasts from measured rates

## Problem

`plan` needed CSV files and rates that the operator had to measure by hand, and its defaults were the stand-in's, also for PostgreSQL. A dry run printed no duration.

## Where the rates come from

| Option | Why not |
|---|---|
| The history of finished moves | With 45 chains of 1,500 tenants, any affordable sample has only a part of each staging. Cutovers are in another order than copies, so that part spans the whole staging with a fraction of its files. |
| Timestamps in the staging's and the campaign's records | Every workflow would need a change, and the records end with the operation. |
| **One observer of the mirror, which stores the last nine samples of each rate** | Chosen. A restart loses only the periods that are open. |

A sample is one server's whole phase, so it includes the fixed costs, such as the first tenant's template. Rates from small servers therefore overestimate large ones.
A period with a pause is dropped, and the median ignores those with an outage. Conversions are measured for each hook.

`plan` downloads the tenants and simulates in the command's process, because a region of 1.5 million tenants takes about a minute of one core.

## Simulating a region in a minute

The simulation dispatched each move, and examined every drain at each event. It now merges the staged moves between two servers into 64 groups, each of which
occupies one slot for the sum of their durations. The 16 largest tenants stay separate. An earlier benchmark had merged the tenants themselves, which made
them too large for a server's free capacity: planning 1,000 servers at 95% then did not finish.

## The deadline

The search starts from the total work divided by the deadline, which is the fewest concurrent drains. It simulates that, with as many spares as those drains need,
and multiplies the count by the miss. `--max-unavailable` is the conversions' share of that count, plus a fifth. A bisection would find a slightly smaller count, but needs more simulations.

## Against real runs

Four real PostgreSQL servers of 16 small tenants on one machine, without traffic. One server was rebuilt first, and then the other three. Other work shared the cores, heavily in the last two rows.

| Fleet | First server: assumed rates; real, s | Three servers: measured rates; real, s | Moves: forecast; real |
|---|---|---|---|
| With a spare | 24.8; 10.9 | 33.2; 29.9 | 59; 59 |
| Without | 25.4; 24.1 | **54.4; 43.7** | 75; 76 |
| With a spare | 24.8; 29.2 | 86.8; 78.9 | 65; 48 |
| Without | 25.4; 61.7 | 133.2; 139.7 | 62; 62 |

In the second row, other tests ran on the same cores during the first rebuild only, which may explain the miss. Assumed rates say little, so the output names the measured ones.

The fleet with a spare needed only 48 moves. Its first run made 11 more in the refill, and the second's forecast had 17 more. The cause was not traced. The suspect is load that the seeding and
the moves themselves had left in the 60 s window of an otherwise idle fleet, which is known issue M15.
