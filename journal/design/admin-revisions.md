# Ordering admin requests: revisions instead of times

**Problem.** A request that a proxy held back could undo a later one. `Tenantshift-Time` refused it only if it was over 2.5 s late, by a clock, and only if the client
sent the header. A pause between a request's last check and its RPC was not detected at all. `up` ordered the hosts' edits of a fleet file by asking the other
hosts, so it repeated the edit of a host that was down.

**Decision.** `If-Match` is required on requests that discard data, and accepted on all others. Requiring it everywhere would break every script for
changes that can be undone. Without it, a request that gets no answer has an unknown outcome, as in any HTTP API.

## What the ETag names

| Option | Why not |
|---|---|
| A counter in each tenant's, server's and operation's record | `cordon`, `drain` and batches have many subjects, and a creation has no record to read. A counter recurs for a namesake and after a rollback, so each needs an identity too. Every command would have to pass its own ETag. |
| One counter for the region, compared for equality | A signup service would fail every deletion that a person confirms. |
| One counter for the region, and a stamp on each subject | Chosen. |

The ETag is a moment: a digest of the catalog's boot and identity, and the count of accepted requests. A precondition holds if no subject was stamped since.
So any response's ETag serves for any request, and the client library sends its last one without any command knowing. The counter only rises within a boot,
so an ETag recurs neither for a namesake nor after a loss. An ordinary restart of the catalog invalidates ETags too, because it cannot be told from a rollback at once.

A stamp for each name would add 4 million keys, and one for each operation without bound. Stamps are therefore kept in 65,536 buckets. A collision refuses a request needlessly,
with a probability of 1 in 65,536 for each concurrent request. Two batches of 1,000 names would nearly always collide, so a request with over 16 subjects,
or with unknown ones, stamps the whole region, and needs the current count. A route that names no subject gets that treatment by default.

The stamp is written when the request is accepted, so a repetition after a lost reply would fail its own precondition. A higher `attempt_number` of the same
`request_id` therefore passes. Matching on the request's bytes was rejected: a duplicate of `accept-rollback` could then accept a later loss.

The command line repeats a change after 412 with a new ETag. That is safe, because a command that is still running is concurrent with the request that overtook it. It does
not do so once a person has answered a prompt about discarding data.

## Changes that only a server stores

Carrying the revision in the RPC would need a durable maximum for each tenant, and an order between catalog boots. A ticket needs neither: the orchestrator gets one from
the server, runs its checks, and sends the change with it. The server keeps only the last ticket of each tenant, in memory. A later request either precedes the check, or replaces the ticket.

## Edits of the fleet file

A precondition does not help here, because the second host's request is new, not late. The catalog now stores the last entry that was applied, and skips the
changes that it already had. The hosts' edit counts are deleted.

**Cost.** One catalog read for each `GET`, one more key in each accepted request, and one more `GET` for a command that has read nothing.

**Tests.** `tests/operator/test_abandoned_requests.py`, `tests/unit/orchestrator/test_concurrent_requests.py`, `tests/operator/test_fleet_edits.py`.
