# Thousands of TLS connections to one process

## Problem

Every member sends heartbeats to every orchestrator, so in the largest region an orchestrator has
3,000 connections from members, hundreds from routers, and up to 1,000 to primaries.

On the whole fleet, twelve regions of 500 members became healthy within about a minute. The largest
stayed at 159 to 175 healthy servers of 1,000. Its orchestrators spent 78% of their time in TLS
handshakes, and each of their hosts had 11,500 sockets in CLOSE-WAIT. The listen queue held 4,096
connections, which took longer to serve than the clients' 3 s timeout, so nearly every handshake was
for a client that had left. With a queue of 128 the orchestrators stayed saturated: 43% handshakes,
and 20% rescanning the waiting transactions. The region became healthy only when its hosts were
started over 90 s, and an orchestrator then had an RSS of 820 MiB. The one-machine benchmark had
shown none of this, because it had no TLS.

## Accepting

`python -m benchmarks.connection_storm --busy-ms N` counts how many of 3,000 clients connect to a
server whose event loop has N ms of other work per iteration. One run each, on an overloaded machine:

| Change, each on top of the last | 3 ms | 30 ms |
|---|---|---|
| Queue of 4,096, timeout 3 s | 298 in 35 s | 77 in 35 s |
| Queue of 128 | 1,926 in 35 s | 76 in 35 s |
| Handshake timeout 15 s | 1,923 in 25 s | 583 in 25 s |
| 32 accepts per iteration, queue of 1,024, own TLS transport | all in 18 s | all in 23 s |
| Handshakes in four threads | all in 8.1 s | all in 8.1 s |

uvloop's server accepts one connection per iteration, so a busy process accepted 30 a second. After
that was fixed, the handshakes' CPU was the limit. OpenSSL releases the interpreter lock, so they
now use other cores, and no longer block a member's data path either. Threads remove the natural
limit on handshakes in progress, which would bring back the first failure. So the listener stops
accepting while 128 handshake steps are queued.

## What a handshake costs

The best of 40 samples on a busy machine, in ms of CPU:

| Key exchange | Client | Server |
|---|---|---|
| P-384, which these machines' OpenSSL configuration prefers | 2.6 | 2.1 |
| P-256 | 1.4 | 0.35 |
| X25519 | 1.1 | 0.21 |

In the last two rows the client still generates a P-384 key first. Fixing the group in the code would
make a restart several times cheaper here. It was not done: it would override a host's cryptographic
policy and exclude newer groups, and OpenSSL's own default is already X25519. Sending no session
tickets, and leaving the authority's certificate out of the chain, gained nothing beyond the noise.

## Memory

uvloop allocates 256 KiB for each TLS connection, but touches little of it. The first guess was that
reconnections make those pages resident. `--churn-seconds 120` refuted that: 149 MiB for 3,000
connections. With `MALLOC_PERTURB_=1`, which writes to all allocated memory, the same server had
872 MiB, close to the figure from the fleet. So the buffers probably reused heap pages that the
overload had dirtied. `TlsTransport` has no such buffer, and needs 135 MiB in both runs.

## Load that failures added

None of these was measured alone.

- Every member sent its requests to the first orchestrator, and after each 0.25 s to one more. Each
  promotion thus reached all overloaded orchestrators, and conflicted between them. Servers now start
  at different orchestrators, and the delay grows with the number of unanswered requests.
- Standbys sent two thirds of the heartbeats. They now send one every 9 s, from 167 servers on: 555 a
  second in all, instead of 1,000, in the largest region. A primary retries within 1 s, so a restarted
  orchestrator hears from the primaries first.
- A router took a first reply slower than 50 ms for a failure, and connected to the standbys too.
  That tripled the handshakes of a router that was already short of CPU.

## The outage of 76 s

On the whole fleet, a 30 s partition of one control plane gave one tenant a write outage of 76 s.
That run's logs and history were not kept, so its cause can only be inferred.

| Guess | Test | Last failure after the partition ended |
|---|---|---|
| An artefact: a rarely used tenant's next write came late | Reading the load generator | Wrong: it retries a failed write |
| TCP backoff, etcd's quorum, or spurious failovers | `benchmarks.scale.partition`, before it had a campaign | 1.0 and 1.1 s, no failover |
| Moves in progress on crowded machines | The same with a campaign, the fleet's commit, on 4 shared cores | 3.4 s |
| Handshakes at the region's size | 167 servers and routers with TLS and empty caches, load average 26 | 2.9 s |
| | The same at a load average of 69: the fleet's commit, and with batched accepts | 20 s and 20 s |
| | The same on 3 cores of an overloaded machine: the fleet's commit, and with handshakes in threads | Over 30 s in both; healthy after 41 s, and after 24 to 43 s |

Only a shortage of CPU delayed the recovery, and with enough of it the outage was as long as on the
fleet. All members reconnect to all orchestrators. No router could look a route up meanwhile, so all
routers also connect to all servers at once. Recovery then takes those handshakes divided by the spare
CPU, and threads do not help where no core is free. The fleet's machines ran about 12 members on each
core, which makes this the likely cause.

Even in a run that recovered quickly, requests failed with "no reply" from all three members of a
server: any stall of 0.1 s still made a router connect to the standbys. It now waits 0.5 s, before
which no standby can have been promoted.

### Tracing the starved run

A trace of every connection, with 167 servers on 3 cores, refuted the guess that handshakes time out
and are repeated. Each member completed exactly one per orchestrator, 1,503 in all, and TCP backoff
delayed none. But routers opened 3,042 connections to servers, about twice what they needed, and the
first of them was ready 12 s after its TCP connection. With the changes below in place, `perf` still
put half of the CPU of a recovery in the handshake threads, and 42% in libcrypto.

| Option | Result |
|---|---|
| TLS session resumption | Not built. TLS 1.3 still exchanges keys: 4.2 ms for both sides, against 4.6. |
| Keeping connections through a partition | Not built. Their next retransmission can be 20 s away, and only recent kernels can cap that. |
| Primaries and routers first: standbys wait 15-25 s to reconnect | Their handshakes spread over 20 s instead of 14, which is still about as long as this recovery. |
| A thread of its own for each `ClientHello`, so that begun handshakes finish first | The first connections to servers were ready after 2-6 s, not 8-14. |
| No probes of standbys while lookups confirm the primary | 1,344 to 904 failed reads, in one noisy pair. It failed the test in which the catalog is old, so one link at a time may still probe. |
| A late timer is no evidence against a primary; a request waits 0.25 s, not 0.05, before it is retried | See the next section. |

All together, at `05c23eb` and `cabf3661`. Both ran at once, each with priority on 3 cores, which were
swapped between the three runs:

| After the partition | Before | After |
|---|---|---|
| Last failed read | 27, 18, 17 s | 16, 13, 15 s |
| Failed reads | 2,183, 2,035, 1,755 | 2,022, 1,445, 1,825 |
| First handoff | 31, 19, 21 s | 21, 16, 18 s |
| Connections from routers to servers, in the last run | 1,370 | 765 |

The gain is small, because most of these handshakes are necessary. An earlier series without priority,
and without the last option, showed the opposite order: 28 and 30 s after, 13 to 21 s before. Its
results followed the load average, which varied from 79 to 145. On one core neither commit recovered
while it was observed, the later one for 40 s.

A simultaneous start converges too: 3,000 members and 6 orchestrators on 6 contended cores were healthy
after 70 s, with 18,550 connections for the 18,000 needed. Each orchestrator adds 3,000.

### The load generator

On real machines, 1,000 servers had their last client error 5 to 6 s after such a partition. One of
those runs nevertheless reported a write outage of 77.6 s, which began before any fault: the load
generator had saturated its own cores with TLS handshakes (fleet-runs.md). The 76 s may have been the
same artefact. That cannot be proved without the first run's history.

## A router that overloads itself

The warm baseline of `benchmarks.scale` was once 936 ms at full size. Its warm-up of 15 s has to open
12,000 connections from routers to servers, which takes 10 s on an idle machine. On a busy one it
collapsed: 32,129 connections, and a p99 of 15 s after 30 s. A router that ran late took its own delay
for the silence of every primary, and connected to all standbys. Each waiting request was also retried
up to 20 times a second, and caused linearizable lookups.

A link now discounts a wait whose timer fired over 0.1 s late. The next run, on an idle machine, opened
11,949 connections and had a p99 of 5 ms after 10 s. At a load average of 68 it opened 13,529, and
had 77 ms after 10 s. That is not the collapse's load average of 133: at 53, the old code recovered too.
