# Failed moves, real resources and problems

## The problem

Drains stalled on ordinary conditions while `status` said "No problems".

| Condition | Result in 0.1.0 |
|---|---|
| One of two targets has a full disk | 63 of 100 tenants after 20 minutes, with 152 rollbacks |
| A 240 MiB tenant moves to a 400 MiB PostgreSQL disk | WAL fills the disk, and the target cannot restart |
| 10 replication slots and 16 outbound moves | 42 rollbacks for 24 moves |
| `dump` cannot move a tenant that `stream` can | `dump` is retried forever |

Three rules reacted to rollbacks, all keyed by the tenant: avoid a target after the same tenant
failed there twice in 120 s, delay the whole operation, and pause a campaign after five failures.
With 37 tenants, 8 slots and 60 s per attempt, no tenant came round twice in 120 s.

## The policy

The driver knows why a move failed, so its error carries a cause: target, source, strategy or
tenant. `planner/failures.py` turns causes into delays, avoided targets and the next strategy. It
has no I/O, so any scheduler can consult it. The options below were reasoned, not built.

| Option | Why not |
|---|---|
| Classify by the text of the error | Every reworded message would change scheduling. |
| Store the failures in the catalog | Each orchestrator already sees every rollback in its mirror. After a restart, one more wave of failures restores the state. |
| Cordon a failing target | It needs an operator to undo, and a two-server fleet could never retry. |
| Keep pausing campaigns | A repaired fault then needs `resume`, and one tenant stops the other servers. |
| Infer everything, without causes | It stays as the fallback, but it needs three tenants' failures for a target, and cannot tell a strategy from a tenant. |

What needed care:

- The planner's "preferred" servers were not enough to avoid a target. A server loses that
  preference at 1.5 times its even share, after which the rest goes to the failing one. Avoidance is
  now a mask that is dropped for a tenant only if it fits nowhere else.
- Eight concurrent failures are one attempt. Counted separately, one crash would give the longest delay.
- A fill that skips failed tenants would succeed when every move fails. It now skips them only while
  other moves help or the fleet is balanced, and is otherwise blocked.
- Manual moves neither feed nor obey the delays. A few refused experiments must not slow a drain.

In the simulation, a drain of 100 tenants with one target whose copies time out finishes within
150 s and at most 16 rollbacks (`test_failed_moves.py`).

## Free space on PostgreSQL

SQL has no function for free disk space, and agents need not run on the database's host.

| Option | Verdict |
|---|---|
| Count WAL against `byte_budget` | The default is no budget, and other files share the disk. Kept as the fallback. |
| `COPY FROM PROGRAM 'df'` into a temporary table | Needs a transaction ID and a new file, so it fails on a standby and on a full disk. |
| `COPY TO PROGRAM 'df 1<>FILE'`, then `pg_read_file` | Chosen. It overwrites one block in `pg_stat_tmp`, which backups omit. |

Free space limits a server in the planner but does not change its share, because it changes with
every write. A full disk does not make the server inactive either: the refill of a campaign would
then wait for it forever.

The measurement first ran before an agent began to serve. That put `df` into every takeover, so it
now runs beside it.

## Slots

Limiting all outbound moves to the free slots would slow `dump` for nothing. Waiting for a slot at
the source would hold the target's slot and look like a stall. Instead each scheduling pass starts
at most as many moves as there are free slots, and only those that became streams keep counting.

## Problems

`status` used to derive its text in the command, so the API and the alerts knew none of it. A
problem is now one value with a kind and a next step, sent in heartbeats or returned by a component
of the orchestrator. One gauge and one alert rule cover every kind. Nothing is written to the catalog,
so a problem ends when its reporter stops listing it or stops sending heartbeats.

The first campaign with 200 tenants found a gap. Eight moves caught up, timed out on one request,
and caught up again, for minutes. Each round counted as progress, so nothing was reported and nothing
rolled back. Errors with under 1 MiB copied between them now count as a stall.
