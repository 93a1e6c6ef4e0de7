# A limit on the moves of one agent host

## Problem

Move limits were only for each server, but a PostgreSQL server's leading agent copies the rows itself, and the agents of many servers can share a host.
With 160 moves on three cores, none finished: each copy made so little progress that it timed out, and its retry competed with the others again.

## Decision

Each leading agent reports its host's cores. The scheduler gives the servers of one host a shared number of slots, in addition to their own.

| Option | Why not |
|---|---|
| A counter in the catalog, checked at admission | Every move on the host would conflict on one record, and a change of the leading agent would have to transfer reservations. Exceeding this limit costs only time, so the mirror suffices. |
| A semaphore in the agents | They are separate processes, and a move that waits there still holds its slots and its progress timeout. |
| A limit that follows the measured throughput | A large tenant lowers the rate of finished moves just as overload does. |
| Leaving out stalled moves, as the cutover limit does | Overload stalls moves, so it would admit more. |
| One count for copies and cutovers | The scheduler refills a free slot at once, so staged tenants would wait for every other chain's copies. A cutover counts only other cutovers. |

A server that is alone on its host keeps only its own limits, unless `max_moves_per_host` is set. The default is at least 16, which is one server's outbound limit.

## Measurement

Ten real PostgreSQL servers of 16 empty tenants were drained onto ten others, without traffic. All 20 servers, their 40 agents and the control plane shared two cores, so their idle cost took a large part.
Each row is one run, which was stopped after 133 s.

| Limit | Other work on those cores | Finished, of 160 | Rolled back | Longest write pause, s |
|---|---|---|---|---|
| 16, the default | Little | 75 | 0 | 5.2 |
| None | A test suite | **0** | 0 | |
| 16 | A test suite | 18 | 0 | 5.1 |
| 8 | A test suite | 12 | 0 | 4.3 |

The suite's load varied, so the last two rows do not rank their limits. The limit keeps moves finishing, but does not keep the write pause short on a saturated host.
One such drain in a fleet of two servers finished its 16 moves in 19 s, beside the suite. Whether the throughput is flat between 16 and 160 offered moves in one fleet was not measured; the same 16 run in both cases.
