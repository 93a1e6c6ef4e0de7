# The gateway's control plane

Commit `b920ad37` is the last release that has `src/tenantshift/pgbouncer/`. The last commit that has it is the
parent of `08211a65`, "Replace PgBouncer with the gateway".

## The problem

PgBouncer needs its whole configuration in advance. So each one had a supervisor, a watchdog and two sidecars, which
followed every route, role and password hash of a shard, and rewrote and reloaded them at each cutover. Measured
with that design: a shard of 3,000 tenants failed between 50 and 100 servers, a cutover stalled the other tenants
of a shard of 30,000 for 2.3 s, and idle pools exhausted `max_connections = 100` at the 90th tenant. A table that
must be complete also answers wrongly while it is not: "database does not exist" after a missed move, and rejected
logins after a start with an empty directory.

## Routes: everything in advance, or on demand

| Option | Result |
|---|---|
| Follow every route and directory of the region, as the sidecars did | Serves any tenant while the control plane and the agents are down. Its cost grows with the region, and an incomplete table looks like a complete one. |
| Only `Router`: look a tenant up at its first login | Cheap, but no tenant's first login works while the orchestrators are down. That was true of no PgBouncer. |
| **`Router`, and a search of the agents when no orchestrator answers** | Built. The gateway stores only the list of servers. A search costs one request for each agent, so four run at a time. |

A tenant is followed until it has had no connection for 10 minutes, and a server while one of its tenants is. Twice a
second, the gateway sends each agent of such a server the epochs that it serves there. That one request replaces three
mechanisms: the reply names the current primary and the copies that are no longer active, and the request tells the
agent whom to pause. It carries the whole list, so an agent that has just taken over needs no history. After a failover,
the tenants' locations are updated from that one reply; locating 4,000 tenants again would take seconds.

An old target is safe, so a failed refresh keeps it. The fence closes a retired copy, the lease covers a superseded
primary, and each new backend checks the database's OID, the primary's start time and the release setting.

The price: while both agents of a server are down, the gateway admits only logins that it has seen before. PgBouncer had
every hash. A cached admission is never trusted alone, because the login then needs a new backend, which the server checks.

The greatest generation of each server is stored too, because a primary without synchronous standbys can renew leases
after its successor has failed. The rule for returning to a lower one after a restore is the sidecars': every agent must
answer twice, and the catalog must name that agent.

## Logins

| Option | Result |
|---|---|
| Distribute the hashes | A change applies late, and it was the cause of one hash per role name and of the orchestrator's password unification. |
| A `SECURITY DEFINER` function that the gateway calls | Works without agents, but any holder of that role's password reads every hash, and each gateway keeps one more connection to each server. |
| **One request to the agent at each login** | Built. One query reads the role, `CONNECT`, the limits, the settings and the pool mode. |

The server never sees the client's address, so the agent evaluates `pg_hba_file_rules` for it. That
view shows the file, not the loaded rules. The agent reads it only after `pg_conf_load_time()` has changed, and ignores a
version with an error, as the server does.
The view also drops quotes, so `"all"` looks like the keyword; the agent restores them from the rule's line. The first version
refused a login by these rules for the gateway's own address too. The existing tests of quoted keywords and of an edited file then failed. For that address
the server can decide, so a rule that seems to reject it now only forces a new backend.

## The cutover

The old source waited until every PgBouncer of the shard had paused, or had been silent for 20 s, and the orchestrator
held the shard's moves meanwhile. A PgBouncer that missed the pause could not follow the move by itself. A gateway can, so
the source now pauses only the gateways that have named the copy in the last 3 s, and continues without one whose reply is
0.5 s late. A move still waits for a gateway that answers that it cannot reach the target: that is evidence of an outage.
The same request makes the gateway take a lease on the target before the pause.

**Advisory locks.** The old code tried to tell which lock holders other transactions depended on. A lock can protect work
on any connection, so no such rule is sound. Now the fence fails if any session holds a lock after the database is closed
and its transactions have ended.

| Option | Result |
|---|---|
| Only that check | A paused holder cannot unlock, so workers that take turns on a lock never let a cutover through. |
| **During the pause, the source names the holders, and their sessions may run one more transaction** | Built. The pause ends with a round that admitted nobody and found no holder. |
| Wait for an instant without holders before the pause | Starves the same workers. Built instead: wait only for a lock that stays held through a whole grace period, so a migration's lock causes no useless pauses. |

A direct client can still take a lock between the fence's check and its termination, which are two statements of one block.
That lock was never held while the tenant was open to a new connection.

`--end-lock-holders` is a setting of the database rather than a command that disconnects, because a leader reconnects and takes its
lock again at once. It also ends the sessions that wait for a lock and have written nothing. Otherwise the standby of a
leader election would be an open transaction forever.

## Pool modes of existing tenants

| Option | Result |
|---|---|
| Store `session` at each creation, and read a missing setting as `transaction` | Adoption changes the user's database, and a restored dump silently falls to the less safe mode. |
| **Store `transaction` once on each upgraded server, and read a missing setting as `session`** | Built. A column of `tenantshift.server` records that it was done. |

## URLs

Any gateway serves any tenant, so the upgrade only has to keep the hosts and ports: it renames the PgBouncers' entries in
`deployment.json`. A URL lists two gateways by rendezvous hashing. A tenant's clients then prefer one process, which matters
because backends are shared only within it: in a simulation with 400 active tenants and 8 processes, 33% of the transactions needed a
new backend with random gateways, and 1% with one for each tenant. A later entry makes the URLs [independent of new gateways](gateway-restarts.md#adding-a-gateway).

## Stale reads that no gateway can prevent

**A direct connection to a superseded primary.** PostgreSQL answers a read without asking any other instance. With stock
PostgreSQL 15 and no move, a primary whose standby has been promoted keeps answering with old rows; that was tried.
The client talks to no process of tenantshift, and a partition can keep every agent from that primary. Rules in
`pg_hba.conf` that admit only the gateways' hosts would not fix such reads; they would forbid direct clients, and with them
adoption without a disconnection.

**A suspended clock.** Take two runs. In one, the gateway's host runs normally. In the other, a hypervisor stops the host and its
clocks just after a lease renewal, a standby is promoted and commits, and the host resumes, cut off from all but the old primary.
The gateway receives the same messages and reads the same clock values in both until its next renewal fails, so it answers a read in both
or in neither. Only a confirmation by the quorum after each read tells them apart, which is what `PostgresClient` does. As PgBouncer's check
query, that cut reads to a quarter ([measurements](postgres-reads.md)).

A second reader, a model, checked both arguments. Each half of W10 is now [an assumption](../../docs/guarantees.md#assumptions).

## Wrong guesses

- After an agent had reported a later timeline, the gateway only stopped renewing the old primary's lease. But the successor waits one lease from its report, and the gateway reads that up to
  0.5 s later. A primary without synchronous standbys could renew meanwhile, and answered once more after its successor had begun. The report now ends the lease at once.
- Telling the data plane to remove a tenant at every "not found" looked idempotent. It restarts the waits of logins in
  progress, which then looked the tenant up again, until their timeout. Only the loss of a target is reported now.
