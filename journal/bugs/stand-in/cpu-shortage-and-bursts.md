# Open bugs under a CPU shortage or a burst of load

Found by a model that read the journal. None of these is fixed.

**CPU shortage.** `tests/faults/test_cpu_shortage.py` restricts a fleet to one core. Each result is from one run on a busy machine.

| Case | Result |
|---|---|
| 21,000 small writes a second, beside a quiet tenant | The quiet tenant's writes failed, with 504 rather than the 503 of [the first observation](../../design/overload.md). The modelled server, in which a refusal costs no CPU time, refused none of them. |
| A restart with TLS | A response came 7.6 s after it was due, which includes any wait in the load generator. The slow recovery of 167 servers did not repeat with four, so it has no failing test. |
| A PostgreSQL drain at 250 writes a second | Only 204 in the 5 s before the drain, and some 503 during it. The failures of the earlier rebuilds may have had another cause. |

**A burst before `rebalance`.** The meter drops a burst of up to 20 s. When a longer one has just ended, its samples equal those of a lasting
rise. A fix must delay every `rebalance` to observe more, or ignore real load for longer. Neither was built.
`tests/simulation/operations/test_goals.py` has the expected failure.
