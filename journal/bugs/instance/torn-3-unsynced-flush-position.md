# torn-3: After a power loss, WAL damage passed for a torn write

**Found by** the tester of the WAL fixes, a model. The standbys crashed, the primary's ext4 lost its unsynced writes, and one flushed WAL sector
was zeroed. That primary was promoted, and an uncommitted `DELETE` removed 20 acknowledged rows.

**Cause.** The fix of [audit-1](audit-1-torn-wal-write.md) takes an invalid record after the stored flush position for a torn write. That file was
not synced, so the power loss made it seconds old.

**Fix.** A task of the supervisor syncs the file after each write. Undoing audit-1 was the alternative, but a torn write is the ordinary
result of a power loss, and damage within the last half second is not. That window remains, and grows on a slow disk.
It also grew [while a standby hung](synced-2-late-flush-position.md).

**Cost.** Two syncs a second on each primary with standbys.

**Test.** tests/postgres/instance/test_flush_position.py. The window is an expected failure in tests/postgres/instance/test_wal_damage.py.

**Outcome.** Fixed. The stored flush position is gone, and a standby is promoted with the crashed primary's WAL. See [the design](../../design/crashed-primary-wal.md).
