"""Which servers have held a tenant, and when. It outlasts the retention of finished moves."""

from tenantshift.catalog.records import MoveRecord, Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction

MAX_HANDOFFS_PER_TENANT = 32


class HandoffEntry(Record, frozen=True, kw_only=True, array_like=True):
    """At `time`, the live copy with `epoch` replaced the one on `source`."""

    epoch: int
    time: float
    move_id: str
    source: str
    source_epoch: int


HANDOFF_HISTORY = Table("history/handoff/", HandoffEntry)  # TENANT/SLOT


def record_handoff_entry(transaction: RecordTransaction, move: MoveRecord, epoch: int) -> None:
    """Write to the slot that `epoch` selects, which needs no read and bounds the entries."""
    entry = HandoffEntry(
        epoch=epoch,
        time=transaction.wall_time,
        move_id=move.id,
        source=move.source,
        source_epoch=move.source_epoch,
    )
    transaction.put(HANDOFF_HISTORY[f"{move.tenant}/{epoch % MAX_HANDOFFS_PER_TENANT}"], entry)
