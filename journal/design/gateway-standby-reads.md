# Reads from standbys

## The problem

A standby has two ways to give a wrong answer. It can be behind, and it keeps answering after its tenant has moved: the fence ends only the primary's
backends. An agent ends those on the standbys afterwards, but only on the ones that it reaches.

## The lag

| Option | Result |
|---|---|
| `replay_lag` in `pg_stat_replication` | It is updated only when the standby reports progress, so it stays small while the replay is stuck. Its rows do not name the standby's SQL address. |
| `pg_last_xact_replay_timestamp` | It compares two hosts' clocks, and grows on an idle server. |
| **The agent samples the primary's WAL position, and finds the latest sample that each standby has replayed** | Built. Only durations leave the agent, and a gateway counts them from before its request. |

The limit applies at the start of each transaction. Applying it to each reply would hold a long report just because that report delays the replay.
The agent measures nothing unless a gateway has asked in the last 30 s.

## Retired copies

| Option | Result |
|---|---|
| End the standbys' backends in the fence | A silent standby would stop the cutover, or be skipped. It also adds round trips to the pause. |
| Pause the readers with the writers | Writes would wait for reports on a standby, and a silent gateway would lengthen the pause by a lease. |
| **A grant of 2 s for each copy, which must have expired before the cutover begins** | Built. The move first sends new transactions to the primary, where the ordinary pause handles them. |

Each reply from a standby needs that grant and the primary's lease, both checked after the reply has arrived. The lease covers a promotion. A new agent assumes that its predecessor
has granted every copy. The price is about 2.5 s before the cutover of a tenant with such readers, during which nobody waits.

A message that releases a grant early was rejected: if it were delayed, it could release a later grant.

A deletion does not wait for the grants. A gateway that misses one can read the deleted tenant for up to 2 s.

## One tenant, two targets

Treating `acme.ro` as a tenant of its own would have needed no change in the data plane, but every step of a cutover would have had to visit both. Instead a read-only session
chooses its instance at each transaction, and changes it as it changes backends under pressure. The standbys' backends count toward the server's budget, which avoids a second one.

## Wrong guesses

- The first test of a retired copy also passed without the grant, because the agent ended the session on the standby first. It now pauses that agent at the handoff, and fails without the grant.
- The first test paused the standby with `pg_wal_replay_pause`, and the client never left it. Patroni resumes a paused replay. The test now stops the startup process.
