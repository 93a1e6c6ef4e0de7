"""A member reports a failed flush only while it can retry that flush."""

from tenantshift.dbserver.store.copy import StoredCopy
from tenantshift.dbserver.store.state import MemberStore, StorageLimits
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.protocol.types import CopyId, LogPosition


async def test_failure_is_not_reported_before_the_first_write_of_a_generation(monkeypatch):
    monkeypatch.setattr("tenantshift.dbserver.store.state._FLUSH_FAILURE_SECONDS", -1)
    store, copy_id = MemberStore(StorageLimits(flush_threshold_bytes=1)), CopyId("acme", 1)
    store.add_copy(StoredCopy(copy_id))
    copy = store.get_copy(copy_id)
    store.apply_change(copy, RowChange(1, "notes", b"key", b"value", True, 1, 1))
    store.record_applied(LogPosition(1, 2), has_records=True)
    store.record_flush_failure(copy, OSError("No space left on device"))
    assert "No space" in store.get_flush_problem()

    store.record_applied(LogPosition(2, 3), has_records=False)
    assert store.get_flush_problem() is None

    store.record_applied(LogPosition(2, 4), has_records=True)
    assert "No space" in store.get_flush_problem()
