# ops-7: A replaced host leaves PostgreSQL without a primary

Found by a model that tested the operator's tools.

**Symptom.** A lost host was replaced by one with another address. `restart` on the next host stopped the primary, and
none followed. etcd also kept the lost voter, so one restart cost its quorum.

**Cause.** An instance that had not restarted yet won the election, and waited for the lost host's answer while it
held the leader lock.

**Fix.** Until it is first verified, an instance sends its address with each probe. A peer that has another address
for that name probes both, and uses the new one if the known one is silent. A paused instance that resumes is already
verified, so it announces nothing. An etcd supervisor that sees a fourth voter removes one that its flags lack and
that does not answer.

Rerunning the case showed a second cause: PgBouncer's sidecar never learned the new agent's address, because the feed
has only changes of routes. It now looks up each server's addresses every 30 s, or every 2 s while no agent answers.

Refusing to restart a primary before its peers was rejected: hosts with primaries of different servers would wait for
each other, and a crash in between would still stop the server.

An instance that restarted with its old flags forgot the announced address. It now keeps that in `replaced-peers.json`, until its flags change.

**Cost and remainder.** An instance that is down until the new one is verified does not learn the address before its host's `up` and
`restart`. Announcing it for longer was rejected: a lost host that was only paused would then count as a witness. That host must not run again.

**Test.** `tests/postgres/operations/test_replaced_hosts.py`; `tests/operator/test_fleet_edits.py`:
`test_etcd_drops_the_voter_of_a_replaced_host`.
