# Dense servers and large regions

Unless noted, each figure is one run on four cores of a machine whose load average was 100 to 200. The same work took up to twice the CPU time in two runs, so only
large ratios mean anything. The baseline is commit `966fdb4b`.

## Adoption

Each adoption listed all databases, and read the roles of its own twice, with 46 statements in all. Planning them took longer than running them.

| Change | Effect |
|---|---|
| One database is looked up, not all | Removes the quadratic term |
| A server that no tenant has left reads no roles | Removes the two costliest queries, 61% of the statements' time |
| Repeated queries on the maintenance database are prepared | Not measured alone |

With 500 databases, `tenant adopt` went from 23.4 s and 20.8 CPU-seconds to 1.6 s and 3.2. With 4,000 it took 16 s and 32 CPU-seconds.
Two ledger commits for each database remain, one after another. They were on tmpfs and without a standby here.

## `doctor` and dry runs

These miss the goal of a tenth of the time. A database is checked from a session in it, and a new backend has empty caches:

| For one database of six tables | Server, CPU-ms | Client |
|---|---|---|
| A login with SCRAM | 9 | 7 |
| That, and one scan of each catalog | 26 | 8 |
| That login, and the [schema fingerprint](schema-fingerprint.md) | 79 | 11 |
| The checks of `doctor`, at the baseline | 133 | 21 |

So the login alone is a tenth of the baseline's CPU time. Two thirds of the statements' time is planning.

| Option | Result |
|---|---|
| One session for each database instead of two, and no loop over the databases one at a time | Built. With 500 databases, `doctor` went from 72 to 26 s, and from 99 to 78 CPU-seconds. The dry run, which had neither fault, went from 130 to 113 CPU-seconds. |
| Share the results by fingerprint | Not built. It would replace about 110 ms with 70. |
| A cheaper digest, with the OIDs replaced in Python | Not built. The estimate was a third of the time for small schemas, and a loss for large ones. |
| Keep the results of databases without writes | Not built. It speeds up only a second run, and only for idle tenants. |
| More than eight sessions at once | Not built. It helps only a server with more idle cores, and a refused session now counts as a closed database. |

`doctor` is linear: it took 156 CPU-ms for each of 500 databases, and 151 for each of 4,000. The dry run of 4,000 ended after 4 s, so it cannot have checked them. Its target shared their nearly full
tmpfs, which probably limited the plan.

A larger fault appeared with real schemas and another major version. The target cached its trial restore by fingerprint and search path, and the path had the owner's name in
place of `"$user"`. So no two tenants shared a trial. The path now omits that schema if it does not exist. For six tenants of 600 tables, the target's CPU time fell from 41 to 5.6 s.
Each further tenant costs about 0.8 CPU-seconds.

The progress bar polls a counter in each orchestrator. Streaming it in the reply would have changed three routes, and a request ID would need another query parameter.
Concurrent commands therefore show their sum.

## An idle agent

The agent read `pg_stat_database` for every database each second, updated every rate meter, and listed all names every few seconds. It now reads a digest of `pg_database` and the list of sessions,
and then the statistics of the databases with a session or a recent load, and of 100 others in turn. The digest is still one scan of that catalog. The price: with 4,000 databases, the
load and files of a tenant whose sessions all fall between two samples are seen up to 40 s late. Role changes never depended on these tasks, because each login asks the server.

With 500 databases and autovacuum suspended, the two agents went from 0.033 to 0.026 cores, and PostgreSQL from 0.023 to 0.016. With 4,000 they took 0.034 and 0.019. The agent's periodic tasks and their intervals are unchanged.

I expected the agents to dominate an idle test fleet. For a server with a standby, its three etcd members took 60% of the CPU time, half of it for their supervisors' checks, and the agents 11%.
A healthy member is now checked once a second instead of four times. The noise hid that change's own gain. PostgreSQL's autovacuum starts a worker for each database every minute, which
cost about 0.07 cores for 400 new databases.

## A region of 1,000 servers

`benchmarks.postgres.gateway.large_region` has the figures in [Performance](../../docs/performance.md#dense-servers). The 31 small servers took 1.06 cores before the 968 simulated ones joined, and 1.01 afterwards.
Creating the simulated tenants through the API would have taken over half an hour on these cores, so their routes are written into the catalog.

The route feed and the list of servers were the suspects. A gateway without clients took 0.003 cores in the small region and 0.004 in the large one. It stores only its own tenants' routes, and gets the list only
after a change. Both stay as they are. The feed's cost during a campaign was not measured.

The cost that grows is that of each followed server: two polls, two lease requests and a quota renewal, twice a second. URLs spread tenants over the gateways regardless of their servers, so in a large region each gateway follows
nearly every server. Those requests now start together, and share one write to each agent. The timers of idle probes and standby leases are gone.

| Followed servers, simulated with standbys | Gateway, cores: before | After | Orchestrator in the same two runs, as a control |
|---|---|---|---|
| 25 | 0.097 | 0.049 | 0.12 and 0.16 |
| 250 | 0.277 | 0.258 | 0.09 and 0.13 |

That is at most half, and **one gateway process still cannot follow 1,000 servers and serve clients**. Writes and the event loop take over half of the rest.

| Option | Why not |
|---|---|
| Ask the other agent once a second | It saves a quarter of the writes, but uses up part of the margin in which a gateway learns of a promotion. |
| One request for the poll, the lease and the quota | It saves no write, and a slow commit would delay the poll. |
| Stop the renewals of a server without queries | Under traffic, few pairs of a gateway and a server are that idle. |
| Gateways that serve only some servers | It is the real fix, but a URL must then survive its tenant's move to other gateways. |

A wrong measurement: the first runs showed 4.7 ms a second for each server, and a collapse into hundreds of connecting threads at 968. The simulated primaries lacked the lease's role, so each
server's login check failed and was repeated every 3 s. The collapse was still real for an overloaded gateway, whose leases all become overdue at once. It now opens at most 16 such connections at a time.
