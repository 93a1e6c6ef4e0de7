# torn-2: Damage far before the stored flush position passed for a torn write

**Found by** the `tdisks` tester, a model. All three instances crashed during a bulk load, and one WAL sector of the primary, 48 MB before the end,
was zeroed. That primary was promoted, and an uncommitted `DELETE` removed 20 acknowledged rows.

**Cause.** A stored flush position at a page's start counts as unknown. The fix of [audit-1](audit-1-torn-wal-write.md) took an unknown position
for 0, so any damage since the checkpoint was after it.

**Fix.** A torn write needs evidence: a stored position that is not at a page's start, and not before the checkpoint's start or the last
written segment. Without it, the WAL counts as damaged.

**Cost.** Without such a position, audit-1 remains: a torn write counts as the one bad disk. The position was not synced, which became
[torn-3](torn-3-unsynced-flush-position.md).

**Test.** `test_invalid_record_is_damage_without_a_recent_flush_position` in tests/postgres/instance/test_wal_damage.py.

**Outcome.** The stored flush position is gone, and a standby is promoted with the crashed primary's WAL. See [the design](../../design/crashed-primary-wal.md).
