# The gateway's speed

`python -m benchmarks.postgres.gateway` prints every figure beside PgBouncer 1.18 in the same run. The table comes from one VM, on 16 cores beside another benchmark before, and alone on 32 after: PostgreSQL 15 in memory,
loopback without TLS, no standbys, medians of three alternating runs of 3 s. The stall has a real gateway and server, and mocks for the orchestrator and the agents.

## Before and after

Each pair is `session`; `transaction`. A percentage is of PgBouncer's rate in the same run.

| | Before | After | PgBouncer, before and after | Target |
|---|---|---|---|---|
| Queries per CPU-second: simple, 16 clients | 16,700; 17,500 (56%; 59%) | 17,300; 18,200 (65%; 69%) | 29,600 and 26,400 | 60% |
| Extended, 16 clients | 14,800; 14,300 (51%; 50%) | 15,900; 14,600 (60%; **55%**) | 28,800 and 26,400 | 60% |
| Simple, 60 clients, with `pool_size = 25` | 19,800; 4,400 (76%; 17%) | 19,700; 15,900 (71%; **57%**) | 26,000 and 27,600 | 60% |
| p99 added at 5,000 queries/s, ms | 1.04; 0.73 | **0.59; 0.54** | 0.43 and 0.32 | 0.3 |
| Mean of a small query beside two large results, ms | 4.6; 4.5 | 1.2; 0.9 | 1.4 and 1.4 | 2 |
| Queries/s of 1, 2 and 4 processes | 14,600, 27,000, 42,800 | 19,200, 35,100, **60,900** | | Linear |
| Another tenant's longest query at a cutover, with 30,000 tenants: median and worst, ms | 1.9 and 97 | 2.1 and **11.4** | | 5 |
| Median write pause, ms | 63; 58 | **63; 55** | | 40 |
| The source's freeze in that pause, ms | 56; 53 | 53; 49 | | |

The bold figures miss their targets. At 16 clients, the gateway's own rate rose by only 2% to 7%, so most of the better ratio is PgBouncer's lower rate in the second run.
Four processes give 3.2 times the rate of one, on one machine with one server.

## Where the time goes

The kernel costs both proxies about the same. In a profile of the simple protocol, it had 43% of the gateway's samples, the interpreter 47% and uvloop 6%. A query executes about 950 bytecodes,
which take 7 µs in a loop without sockets, and about twice that between system calls. The interpreter was built without profile-guided optimization.

The development machine had a load average of 40 to 170, so single changes were measured without sockets, by counting bytecodes, or with several gateways under load at once. Those times are good to about 20%.

| Change | Its own gain |
|---|---|
| The search for keywords tests 13 substrings, not one regular expression | A simple `session` query without sockets: 14.6 to 9.4 µs, while unchanged code got 19% faster between those two runs |
| A reset's replies arrive in one packet, are parsed without an await each, and have a plain timer | A change of backend without sockets: 201 to 68 µs |
| The usual Describe, Execute and Sync after a Bind are recognized at once | An extended query: 1,850 to 1,530 bytecodes |
| A client in a burst keeps its backend for 15 ms | 60 clients: about 140 to 40 µs of CPU for each query |
| Slots for the attributes of sessions and backends | Six paired runs at 16 clients: from 10% worse to 29% better, 18% better in the median |
| A read is relayed in slices of 32 KiB | The small query beside large results; see the table |
| Sweeps yield every 64 items, and the collector is bounded | The worst stall; see below |

With TLS on both sides and 60 servers to follow, one process on a 4-core VM was overloaded by 2,250 requests a second during 95 concurrent moves. Its profile had no single hot spot.

## More clients than backends

Every transaction then needed a reset, which is one more round trip. The reset is what keeps one client's state from the next, so it stays.

| Option | Result |
|---|---|
| Send the reset and the client's statement in one packet | If the reset fails, the statement runs with another client's state. A guard against that needs several more messages. Not built. |
| Open more backends | `pool_size` forbids it. |
| A callback path without a task | It would repeat the retries and cancellation of the ordinary path, for an estimated 25 µs of the remaining 68. Not built. |
| **Keep the backend for a client whose transactions follow each other within 2 ms** | Built, only while its own pool has a queue. |

The price is fairness within one pool: a queued client can wait 15 ms for each turn ahead of it, and a backend can be idle for up to 4 ms at the end of a burst.
Clients that send single queries at random times gain nothing from it, and still pay one reset each.

## Stalls

The cutover itself costs nothing that depends on the number of tenants. The worst case was Python's cycle collector: with the thresholds that suit an orchestrator, a young collection
took 4 to 11 ms and a middle one 28 to 72 ms, and they found nothing while clients connected. A gateway now collects every 1,000 objects, and runs a full collection only when its memory has
doubled. A test checks that closed connections need none. A growing gateway still stalls once at each doubling.

## The write pause

A trace of one pause shows about 25 steps in sequence. The gateway's own are the last: one request for the role, and a new backend, together about 15% of the pause. The rest is the
fence, the last changes, the comparison of the schemas and roles, and three commits. None of the gateway's steps can come earlier, because the target admits nobody before its activation.

## Wrong guesses

- Inlining the common replies looked like the way to a faster query. It removed only 5% of the bytecodes, because the cost is spread over many small checks. A separate path for a lone query would
  halve them by an estimate, but would repeat a dozen conditions of the pause and of the session's state.
- The first measurement of the slots, one gateway after the other, showed a loss. The machine's load had changed between the runs.
