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
