# Checks of `tenant release`, `declare-lost` and `fill` that did not hold

Found by a model that reviewed the design.

| Symptom | Cause | Fix |
|---|---|---|
| A release dropped the database on an old disk. | A prepared or retired copy has no deletion that keeps data. | The release is abandoned, and the repair reports the copy. |
| A release succeeded although a concurrent deletion had dropped the database. | Both left the same tombstone. | The tombstone has `is_released`. |
| A release let an earlier move delete its retired copy unchecked. | A tombstone needs no confirmation. | With such a move open, the release confirms the live copy first. |
| One failed call let `declare-lost` accept a serving server. | Its heartbeats were ignored. | The call is repeated until they expire. |
| `declare-lost` deleted a tenant that had just arrived. | The list was checked before a slow call. | The transaction checks the version that was listed. |
| A refused `fill` had uncordoned servers. | It did that before it stored its record. | Both are one transaction, for up to 40 servers. |

**Remainder.** An orchestrator reaches PostgreSQL only through its agents, so `declare-lost` accepts a server
whose agents are both down. It drops no database there. [ledger-3](ledger-3-running-postgres-declared-lost.md) adds a check to the command.

**Test.** `tests/unit/orchestrator/test_concurrent_requests.py`.
