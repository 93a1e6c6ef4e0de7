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

@@RESULTS
