# Failing over in seconds

## The problem

The loss of a primary stopped its tenants' writes for 22 to 32 s. The promotion itself took 0.1 s. Patroni's lock took 20 s, which is its
minimum, its election asked the dead leader for another 2 s, and the wait for the gateways' leases came on top. On a user's own Patroni,
tenantshift added 8 to 11 s to a switchover.

## Who decides that the primary is lost

| Option | Result |
|---|---|
| A shorter `ttl` | Patroni refuses one below 20 s. A primary would also demote itself whenever etcd is slow for that long. |
| Replace Patroni's election | It would duplicate the rewinds, slots and `patronictl`. |
| Standbys delete the leader key | A primary that still reaches etcd takes it again, and otherwise the election waits 2 s for it. |
| **A majority of standbys agree, and the most advanced one writes its own name and etcd lease into the key** | Built. Its Patroni finds that it has the lock, and runs `pre_promote` as always. |

Safety needs nothing new. `promotion.py` never trusted the lock, and its model lets any standby have it at any time.

A second failover needs a majority of standbys that have caught up and follow the new primary. Among three instances, that includes the old primary. So
a lasting partition in either direction causes one failover, and a primary that only one standby has lost causes none.

## Lost or slow

Any new WAL, any reply of the primary's supervisor, and a backend that its postmaster forks for an empty connection each count as contact.
None of the last two needs a login, a lock or the WAL's disk. Replies count for up to 10 s after their probe.

| The primary's SQL port | Silence |
|---|---|
| Refuses connections | 1 s |
| Does not answer | 3 s. The lease lasts 4 s anyway. |
| Accepts them, but no process answers | 4.5 s, during which the observer's own disk must work |

The observer counts its own samples, not the clock. A sample adds at most 0.3 s, and one that is 1.5 s late restarts the count. So the timeouts grow on a
machine that starves the observer too, and a pause of all instances counts as nothing.

An `SSLRequest` was the first idea for the probe. With TLS, the server logs each abandoned handshake.

## Two instances

A majority of two is both. The promoted standby commits nothing until the old primary has returned and been cloned, and a gateway gets no lease without a commit. So
an early promotion would only turn a pause of 5 s into a clone, and such a server keeps the 20 s lock. Acknowledging commits on one disk
would meet the target, and lose them with that disk.

## What remained after the lock

| Wait | Change | Gain, from the logs of single runs |
|---|---|---|
| Each round of `pre_promote` waited 1 s for the lost peer. | A peer that has been silent is probed, but not awaited. | Up to 1 s for each round, by calculation |
| `reserve_timeline` asked etcd's first member, which is often on the lost host. | The member on the instance's own host comes first. | 3 s, by calculation |
| If etcd's leader is lost too, Patroni waits 3 s for a member that forwards to it, and up to 3 s for the lost one. | The primary's supervisor moves etcd's leadership to another host. | Up to 3 s, from Patroni's source. Its 3 s for a lost member overlap the detection. |
| The lease counted from a sample every 0.5 s, and the promotion was prepared after it. | Samples every 0.2 s, and the preparation comes first. | 0.15 to 0.2 s for the preparation |
| The agent gave a silent server 5 s, its lost peer 2.5 s, and the lost host 0.5 s. | It follows the standbys once the server has been silent for 2 s, and takes over at the promotion. | 2 s for the peer, and up to 1.2 s for the rest |
| The first lease needed a login and a commit of a busy agent. | The takeover's own commit grants it. | 0.2 to 0.4 s |
| A login slept for up to 0.5 s, or waited 1.5 s for the lost agent. | A new primary restarts it. | Not isolated |

The lease is now most of the outage after a kill. A lease of 3 s would gain 1 s, but it holds reads whenever commits stall for that long, which a
saturated disk causes. Promoting at once behind closed databases would overlap the agent's start with it, but must disconnect the standby's readers. Neither was built.

## A user's own Patroni

Three waits followed each promotion: `sleep 4` in `recovery_end_command`, up to 5 s until a refused standby tried again, and the agent's own 4 s. The last
explains the reload that came 4 s late in [the earlier trial](closed-starts.md#trial-of-debians-layout-and-an-external-patroni).

| Wait | Options |
|---|---|
| The delay | The command could compare a WAL segment's modification time with the clock, but a step of that clock would shorten it. **An agent ends the `sleep`** once it has seen the standby's WAL unchanged for 4 s, or the WAL ends with a shutdown checkpoint. No backend outlives that record. Without an agent the delay is whole. |
| The standbys' retry | Lowering `wal_retrieve_retry_interval` would change the user's configuration. **A reload** wakes the startup process. |
| The agent's wait | It covers leases whose commits the new primary lacks. **It ends** once all instances but the old primary follow the new one, if Patroni required a synchronous standby at the promotion. |

PostgreSQL exits if a signal ends the last part of that command, and a shell may `exec` it. So the default is now `sleep 4; true`.

## The model

`tests/model/fast_failover.py` adds ticks and leases to the model of promotions. It finds a stale read if the promotion does not wait, waits one tick less, or
does not count from the standby's last WAL. It also checks that `choose_successor` never names a standby that another voter would refuse.

It covers a false suspicion with two further faults among two instances, and with none among three. The extended test's one further fault among three did not finish in 25 minutes
on a busy machine, and two need over 5 GB. The untimed model and a seeded test on real processes cover those.

## Results

[Performance](../../docs/performance.md#postgresql-failovers) has the final figures. The same benchmark on 4 cores of a shared machine, before any change, had these gaps in one or two runs:
21.4 and 22.3 s after a kill, 26.6 and 27.9 s for a lost host, 28.3 and 31.9 s for a paused one, 23.5 and 28.1 s for a target, and 28.5 s for a zone. That version of it began to count up to 0.5 s late.

These are the seconds from the fault, in one run each on 3 saturated cores.

| Step | Killed | Host lost |
|---|---|---|
| Both standbys have lost the primary. | 1.2 | 3.2 |
| One has the lock. | 1.5 | 3.4 |
| Its Patroni has noticed that. | 1.8 | 4.3, after its timeout on the lost etcd member |
| The leases have ended, and the promotion is requested. | 4.1 | 5.1 |
| It accepts writes. | 4.2 | 5.4 |
| An agent serves it. | 4.8 | 6.4 |
| The slowest tenant commits. | 5.4 | 7.6 |

So the kill misses its 5 s in half of the runs. The lease takes 4 s, and the rest is mostly logins, which compete with the campaign for CPU time.

With two instances under a user's Patroni, a switchover's first commit took 3.1 to 4.9 s after the promotion request, against 2.7 to 11.8 s for Patroni alone, all on saturated cores. It had taken 11 and 14 s.
With three, saturated cores raised the added time to about 2 s. A server of two that `up` starts was not measured.

## Overload

The first attempt wrote 4 MiB for each `fsync`, so that etcd needed seconds for a write, and the clients got 1% of their peak. No standby suspected the running primary. But after
about 5 minutes etcd let the lock expire, and Patroni failed to take it again and demoted the primary. That is the known issue O41, and does not involve the new detection.
With 1 MiB for each `fsync`, the clients got 2% of their peak, their longest gap was 23 s, and an hour passed without a demotion or promotion.

## Wrong measurements

- The benchmark first read the clock after it had injected the fault, which hid 0.3 to 0.5 s.
- It then stopped a zone's processes one after another, each after a search of the process table that competed with the clients for the interpreter lock. That took up to 15 s, and gave gaps of 10 and 12 s.
- It repeats a run whose gap is short, because the failed primary may have had no tenant. `gateway_lost` at first did so too, and never ended once the clients had moved to their fallback gateway. Its six measured runs therefore checked no rows.
