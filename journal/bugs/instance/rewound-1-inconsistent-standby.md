# rewound-1: A standby that was inconsistent after its rewind blocked the promotion

**Found by** a tester, a model. The new primary crashed a second after the old one's `pg_rewind`. All three instances ran on intact disks, and none was promoted.

**Cause.** `pg_rewind` copies the WAL first, and then stores the source's insert position as the minimum recovery point. Under writes, the rewound instance must stream the
difference before it accepts a connection. Until then its supervisor reported no position. The crashed primary is an unverified witness, so the candidate needed all three.

A first reproduction passed on the old code: 60 s after the start, Patroni made the instance follow the candidate, which had the missing WAL. Each restart
began those 60 s again. They cannot help if the source had not flushed its WAL up to that insert position. That case was run only with the fix.

**Fix.** A standby whose valid WAL ends before its minimum recovery point reports that range as unchecked WAL, as a crashed primary does. It is an unverified witness for a candidate
that has as much, and the candidate can copy from it. It still runs, so it counts only if it follows no other instance than the candidate. If it follows a crashed primary, its supervisor
restarts it, so that Patroni changes `primary_conninfo` at once.

**Rejected.** The position of the copy source is too low: a standby streams and confirms commits before it is consistent. Counting a witness that follows a crashed primary would weaken the rule.

**The model** had taken each finished rewind as consistent. It now has the inconsistent state, and finds the outage without the rule. Its first version let the rewound instance
connect to a superseded source, and found two histories with commits. The model assumes that an instance connects only to the latest leader, so that step was removed.
Nobody has checked that assumption against Patroni's start after a rewind, which this fix does not change.

**What remains**, by reading the code. An instance whose valid WAL ends before the fork, because a segment is missing, still reports nothing until a primary causes its clone.

**Tests.** tests/postgres/instance/test_inconsistent_standby.py blocks `pg_rewind` between those two steps. The rule's own test is
`test_inconsistent_standby_is_a_witness_only_if_it_cannot_get_ahead`. Only the model covers a copy of WAL from such a standby.
