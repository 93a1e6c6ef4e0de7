# Patroni, and primaries with an old disk

## Problem

The supervisor of 0.1.0 had no failover, and an independent check found four faults in it: a primary
with an old disk or one flipped WAL bit served while its standbys had the lost rows; `diverged-*` copies
exceeded the file budget (6,815 of 5,000 files); a standby that had missed 1 GB of WAL never streamed
again; and an old primary that started first stopped all commits.

## Options

| Option | Result |
|---|---|
| Extend the supervisor | It would need an election, rewinding and slots, and users run Patroni anyway. |
| Patroni alone | Fixes the last three. It keeps the first: it restarts a crashed primary that holds the lock, after a single-user recovery whose checkpoint can put the old disk ahead of the standbys. |
| Patroni with a `pre_promote` check | **Chosen.** `primary_start_timeout: 0`, `restart_after_crash = off` and a `postgres` wrapper that skips `--single` make every start a start as a standby. `promotion.py` then compares positions with a quorum. |
| Patroni's quorum mode | Not used. Its strict mode can set `synchronous_standby_names = '*'`, which a logical subscriber matches, and its safety depends on etcd's contents. The quorum is static. |
| One etcd for the region | Not built. `failsafe_mode` needs every member, so losing a host with both etcd and a standby would demote the primary. Each server has three members on its own hosts, run by the catalog's supervisor. |

A default fleet of one server started in 3.9 s before and in 10.1 s after, at a load average of 50 on 32
cores, and in 6.6 s on the quiet machine (one run each). A server with one instance runs without Patroni.

## What failed

- Patroni must not run as root, and root's Python is often unreadable to `postgres`. Directories are
  passed as descriptors, and named through the reaper's pid because Patroni closes them in its children.
- `signal.sigtimedwait` returned signal 0 after a SIGSTOP, which killed the reaper.
- A new leader keeps streaming until it is promoted. It formed a cycle with its own follower and waited
  forever, and it could also have confirmed the old primary's commits. The check now detaches it first.
- The repair of a stalled standby tried to clone a promoted instance from the primary that it had
  superseded. Only Patroni's refusal prevented that; the repair now compares timelines.
- A clone that began before the first promotion failed, and was retried 5 s later.

## Servers that `up` did not start

Comparing positions is not enough: after a flipped bit, the primary's own checkpoint passes the standby.
The agent also compares the standby's last replayed page. Streaming then overwrites that page, so the
third sign is a standby that cannot replay what it has received. The first guess, to commit a marker and
wait until the standby has received it, never fired: such a standby does not connect again.

PgBouncer's login check first compared `pg_postmaster_start_time()`, and only on servers with listed
standbys. That had two gaps. The postmaster keeps its start time when it recovers from a backend's crash,
and PgBouncer then read a primary whose damaged WAL had lost a replicated row. And a quarantined server
without standbys acknowledged writes on its old disk. The check now applies to every server, and uses the
reset time of `pg_stat_recovery_prefetch`, which is set whenever shared memory is initialized. The cost
is that clients of a restarted server need a running agent and sidecar.

## The outage after a 6 s power loss

Emulated with a partition and SIGKILL at a load average of 50, the write gap was 17.1 s and 20.0 s. In
the second run: 6 s off, 4 s until Patroni had started, 3 s in which a standby waited for the leases of a
primary that was already restarting as a standby, 1.5 s for a second election, and 5 s of the agent's
lease wait. The third part is removed, and so is the last, which repeated the wait of `pre_promote`. One
run with both changes had a gap of 11.6 s, at a load average of 40; the changes were not timed separately.
Before them, 30 s off gave a gap of 30.6 s, which includes the lock's 20 s.

A later pass took every phase from the logs, for three instances. The longest write gap through PgBouncer,
in three runs of each version at the same time, at a load average of 36 to 80 on 32 cores:

| Fault | Before | After | Phases before, in one run |
|---|---|---|---|
| Primary killed | 5.4-6.4 s | 4.5-4.9 s | election 0.8, lease 4.3, agent 0.3, PgBouncer 0.2 |
| Primary paused | 30.5-32.4 s | 24.0-24.8 s | lock 19.6, Patroni's probe 2.1, lease and probes 6.7, agent 3.5, PgBouncer 0.5 |
| Its host off for 6 s | 11.0-11.5 s | 7.8-8.2 s | off 6, start 1.8, election 0.5, lease 2.0, agent and PgBouncer 0.5 |
| Its host off for good | 28.2-29.1 s | 20.3-23.4 s | lock and Patroni's probe 22.5, lease and probes 6.3, agent and PgBouncer 0.7 |
| All hosts off for 4 s | 21.4-26.5 s | 17.3-24.9 s | off 4, etcd 3.3, Patroni's restarts 3.0, demotion 2.3, the old primary's start 3.1, agent 0.3 |

| Change | Gain, from the logs of one run |
|---|---|
| The lease counts from when the standby's WAL stopped growing, and the standby is detached before the first probe | 5.6 s after a pause, 0.7 s after a kill |
| Agents try the other hosts again while one does not answer | 2.8 s after a pause |
| A restarted supervisor releases its own leader lock | About 1 s of 6 s off, and about 4 s with all hosts off |
| Sidecars poll every 0.2 s while no agent answers | 0.4 s on average, by calculation |
| etcd members join 0.1 s apart | One 2 s timeout; no gain for clients was seen |

Two waits remain. The lock's 20 s are Patroni's minimum. A standby could delete the key after 5 s of silence
without losing a commit, but a primary that is cut off demotes itself only after 9 s or more, so its direct
clients would read old data. And in a new etcd cluster, a joining member often serves no client for 7 s, while
Patroni exits if its first member does not answer. That is the timeout of etcd's `publish`. The first guess,
concurrent joins, was wrong. The second, that the member's snapshot swallows its own proposal, is unconfirmed.

[Failing over in seconds](fast-failover.md) removes the wait for the lock among three or more instances.

## Direct clients of an old disk

Only PgBouncer checked a restarted primary. A direct client could write to an old disk until an agent
fenced it, and throughout a quarantine, and putting the right disk back lost those writes.

| Option | Result |
|---|---|
| The agent sets `ALLOW_CONNECTIONS false` | **Used** for a quarantine, and for a disk of an ended incarnation. It is late: the agent must see the server first. |
| Start on a private port, then restart | Not built. A second start, and the agent may be on another host. |
| `pg_hba.conf` includes a file that each start resets | **Used** by `up`, and documented for other servers. The agent opens it through SQL. |
| `ALTER SYSTEM SET hba_file` to a closed copy, which applies at the next start | Not built. It needs no start script, but takes over the operator's file. |

A backup equals a healthy disk of its time, so nothing stored in it can tell the two apart: the gate must
close at every start, and PostgreSQL has no setting that runs a command then. The cost is that direct
clients of a restarted server need an agent too.

The test found another fault. An agent that restarted together with an old disk took its assignment from
that disk. The catalog ignored its outdated request, but the reply still named it as the primary, so it
served the old disk without a quarantine. The reply now says whether the request was applied.

## A promotion by another tool

A direct write to the new primary could precede the end of PgBouncer's lease on the old one.

| Option | Result |
|---|---|
| Require Patroni's `pre_promote` | Not built. Only Patroni has it, and SQL cannot verify it. |
| Standbys default to read-only, or to an unreachable quorum, until an agent ends that | Not built. A session can override either, and a failover would need an agent. |
| `recovery_end_command = 'sleep 4'` | **Used.** It runs between the end of streaming and the first write, for every tool. |

A renewal is a synchronous commit, so a standby whose promotion loses no commit has received the last one
before it sleeps. Patroni deletes recovery settings from `postgresql.auto.conf`, but leaves those of
included files alone. The agent keeps its own wait, for a promotion that loses commits.

## A handoff that an asynchronous standby lacks

The source waits at most 2 minutes for its standby, to keep the bound on the write pause. Promoting that
standby later revived a writable copy, which served until the target answered. Waiting without a limit
would break the bound, and would also block the commit with which the operator lowers the count.

Now the standbys confirm the freeze before the target prepares. That may fail, because the source can still
unfreeze. A freeze from another timeline ends only after the target has discarded its import. Asking for the
import's role would not do: the token of a prepared import may still be in transit. It costs one round trip
to the standbys in each pause, on asynchronous servers only.
