# A sequence that was ahead of the clock grew with every session

**Found by** a model that read the fix for [recurring ETags](../failover/history-17-recurring-etags.md), which had caused it. After a step back of
the clock, or a move to a server whose clock is behind, nine sessions added 20 billion to the tenant's LSN in 1.5 s. After about 3.6 million sessions
it passes 2^53, so a client that parses `Tenant-Lsn` or an ETag as a double loses digits. Near 2^63, every new session's write
failed with `bigint out of range`, and the tenant stayed read-only.

**Cause.** Each session that found the sequence ahead added a random amount, 2,000 s on average, so the clock never caught up.

**Fix.** A session sets the sequence to the clock plus the smallest multiple of 10^11 µs (28 hours) that exceeds it. A step back therefore still
skips the lost values, and later sessions compute the same multiple. The new value stays 0.25 s short, so that a smaller
step adds no offset. No session sets a value of 9 × 10^15 or more.

**Rejected.** One random step for each start of the server needs a record in each tenant's database. A tag of that start in the value itself
multiplies the values that each write uses by the number of tags.

**Cost.** A tenant keeps its offset until it has no new session for 28 hours. After 72,000 offsets, only writes advance its sequence, as in 0.1.0.

**Test.** tests/postgres/router/test_lsn_sequence.py.
