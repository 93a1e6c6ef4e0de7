# The balance planner

## Problem

Bring load and files near the mean with few moves and bytes, when large tenants tend to be the busy
ones. The figures are in [the release's measurements](../measurements/release-0.1.0-measurements.md#the-planner).

## Design

Each server has a band for each resource, and a penalty outside it. A greedy search takes the move
with the most penalty reduction per unit of cost. At a local minimum it forces one move and keeps
it if the following descent ends lower, which finds swaps. A last pass undoes the moves that later
ones made unnecessary.

Planning functions are generators that request inventories. The orchestrator answers by RPC and
yields to its event loop between steps, and `plan` answers from memory. A thread would have broken
deterministic simulation.

## The cost of a move

Moves and MB for 50 servers and 20,000 tenants, mean of seeds 0 to 7:

| Cost | Moves | MB |
|---|---|---|
| Greedy: the largest tenant that helps | 190 | 13,485 |
| Copy time: files, bytes and a small constant | 199 | 6,358 |
| Bytes, plus a constant of 1 mean tenant | 183 | 5,188 |
| Bytes, plus 3 mean tenants (chosen) | 157 | 5,819 |
| Bytes, plus 10 mean tenants | 146 | 6,429 |

Copy time alone halved the bytes but made more moves than greedy. It remains the cost of a refill,
which is on a rebuild's critical path.

The first baseline stopped when the busiest server was within 5% and barely corrected files. It
made a third of the planner's moves, and left file use up to 60% above the mean. The benchmark now
reports greedy both with the planner's goal and with that narrower one.

## The weight of overload

| Weight against other deviations | Busiest server over the lower bound, worst seed | Worst file deviation, 20 reference rebuilds |
|---|---|---|
| 2 | 8.8% | 11.3% |
| 8 | 5.0% | 12.2% |
| 40 | 5.0% | 19.8% |
| Best of 8, 1, 3 and 64 (chosen up to 1,000 tenants) | 5.0% | 9.9% |

No single weight worked on small fleets. Restarts cost about 0.1 s there.

The best result was at first chosen by weighted penalty. A full benchmark run then ended with a
server 14% from the mean file count: `rebalance` had given up the file band to reach 5% on load.
That happened for 9 of 40 seeds. Results inside the 10% band now win first, and 16 forced moves are
tried instead of 4: 0 of 40. The 16 attempts alone gave 3 of 40.

## The margin for measurement error

One reference rebuild ended 13% from the mean offered load. The first guess was a local minimum, but
with exact rates all of 40 simulated rebuilds ended within 10%. The second guess, that tenants'
meters start at different times, was also wrong. A server with 250 requests/s is measured to about
2%, and the planner prefers the tenants whose rates happen to be measured low.

80 simulated reference rebuilds, with the Poisson error of a 15 s measurement:

| Load goal of a refill | Ended outside 10% | Files moved, median | Moves per tenant: 50 servers, 30,000 tenants, 3 at a time |
|---|---|---|---|
| 7% | 7 | 295,000 | at most 1.1 |
| 5% | 2 | 298,000 | |
| 4% | 0 | 299,000 | 1.103 |
| 8%, less 0.65 / sqrt(load), at least 4% (chosen) | 0 | 299,000 | at most 1.1 |

Busy servers are measured well, so a fixed narrow goal only adds moves there.

The simulation may understate the cost. Three real rebuilds at scale 0.4 made 61, 74 and 78 moves
against the baseline's 60, 68 and 46, and one still ended 11% from the mean load. The last item below
was one cause.

## Other mistakes

- A fill succeeded with no move while the only server with tenants was down, because shares are
  computed over available servers. It now waits if the servers that are down change the share by
  over 10%. Waiting for every such server would block every refill in a large fleet.
- A drain's refinement computed the bands without the drained tenants, and split them evenly between
  servers whose budgets were 1 to 3. A unit test found it.
- To even out load, a drain filled three servers to between 93% and 97% of their budgets and left a
  fourth at 60%. Plans now avoid passing 90%.
- `plan` was first timed only with 3 servers out at once, and took 167 s. With 30 it took over 8
  minutes. Comparing all of a drain's targets for each move was a third of the profile, so the
  scheduler now compares 8. Regions also run in parallel.
- A server near its file budget started a full balance round at once. In a campaign that round corrected
  the temporary load imbalance, and the refill then undid it: 77 moves instead of 48 in one reference
  rebuild. The extra moves had been blamed on the narrower refill goal. A relief now only moves tenants
  off the full servers.

## Load estimates that mislead

Rebuilds ended 12% and 18% from the mean offered load. Three faults were found by reading, and fixed together:

- A moved tenant's earlier rate was scaled at each snapshot by the median change of the other tenants. Over a short
  interval most tenants have no request, so the median is a decay, and it compounded. The trend is now one ratio.
- A burst, and a cutover's retries, counted as load. The meter now drops one burst and its first seconds.
- A PostgreSQL tenant was measured as idle for as long as its import had lasted.

Eight rebuilds on separate machines, with the write probe, then ended 4.4% to 6.0% from the mean load without a `rebalance`.

## A second `rebalance`

With independent measurements it moved tenants for 5 to 10 of 30 seeds. The guess was noise in the load, but a wider
threshold changed nothing. The cause was the bytes beside a 1 GB tenant, which each run reduced a little; such gains
are now ignored (0 of 30). Acting whenever the measured load is outside 10% brought it back, for half of the seeds at 22 requests/s.

Eight hot tenants on servers at 90% of unequal budgets are spread in 12 moves, to a peak of 1.05. At 96% the peak stays
at 1.86; letting a swap pass the soft limit gave 1.59, but 71 moves instead of 43 for three tenants hotter than a share.
A price per move and a larger minimum gain per swap brought that back only to 54 and 58, so none of the three was kept.

## Hot tenants, and a price for each move

A fleet with a few tenants hotter than a share made 5 to 26 more moves after its rebalance. Generated fleets of 3 to 9 servers, with up to four such tenants
and the Poisson error of a 60 s measurement, showed three causes:

- A tenant that exceeds a share raises the band of its server. When the search moved one, the band stayed behind, so the next plan saw other bands.
- Where no placement is balanced, `rebalance` weighed overload 64 times and the continuous rebalancer 8 times. Each undid the other's trade between load and files.
- Any gain in files was accepted, whatever number of moves it took.

| Version, 48 fleets | Fleets with later moves: continuous, `rebalance`, refill | Those moves | Busiest server over the best possible, mean | Worst file deviation, mean |
|---|---|---|---|---|
| Before | 12, 18, 35 | 597 | 5.0% | 16% |
| Bands follow the tenants; a price per move; a refill after chains has no margins | 7, 7, 9 | 202 | 5.5% | 14% |
| The search also continues from its best unbalanced result | 7, 5, 7 | 180 | 5.6% | 14% |
| All policies also rank unbalanced results by one penalty (chosen) | 2, 4, 1 | 52 | 5.7% | 11% |

A first price counted overload like any other deviation, and refused to lower a peak of 1.3. With the common band at 5% instead of 7% above the share, noise crossed it
more often: 14 of 100 new fleets moved tenants in a second `rebalance`, instead of 7. Those that remain mostly find a better placement that the first search had missed.

A small, nearly full fleet had needed 137 moves for 32 tenants. That did not reproduce in the simulated region: 36 generated fleets without a spare, with up to 102% of the
capacity that one drain allows, took 1.4 to 2.0 moves per tenant. After these changes, four real PostgreSQL servers with 32 tenants, five of them with writers, took 48 moves.
Their budgets were 20% above what three servers need. With 8%, the campaign was blocked at its third server, because the last tenant fitted only after a swap, which drains do not plan.
