# synced-2: While a standby hangs, the stored flush position is 1.5 s old

**Found by** the tester of the WAL fixes, a model. Damage to WAL that was flushed 1.2 s before a power loss passed for a torn write, and left
0 of 20 rows without a problem in `status`. Before the fix of audit-1, they were kept.

**Cause.** The loop that stored the position also waited 1 s for each round of probes.

**Fix.** A task of its own reads and stores the position every 0.5 s. No interval removes the window of [torn-3](torn-3-unsynced-flush-position.md),
which is still an expected failure in tests/postgres/instance/test_wal_damage.py.

**Cost.** Four more queries a second on each primary with standbys.

**Test.** `test_flush_position_is_stored_while_a_probe_has_no_reply` in tests/postgres/instance/test_flush_position.py.

**Outcome.** The stored flush position and its test are gone. See [the design](../../design/crashed-primary-wal.md).
