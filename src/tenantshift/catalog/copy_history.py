"""Which servers have held a tenant, and when. It outlasts the retention of finished moves."""

from tenantshift.catalog.records import MoveRecord, Placement, Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction

MIN_HANDOFFS_PER_TENANT = 32
"""This many of a tenant's latest entries are kept whatever their age."""


class HandoffEntry(Record, frozen=True, kw_only=True, array_like=True):
    """At `time`, the live copy with `epoch` replaced the one on `source`."""

    epoch: int
    time: float
    move_id: str
    source: str
    source_epoch: int


HANDOFF_HISTORY = Table("history/handoff/", HandoffEntry)  # TENANT/NUMBER


def record_handoff_entry(
    transaction: RecordTransaction, move: MoveRecord, previous: Placement, epoch: int
) -> None:
    """The copy with `epoch` replaces that of `previous`, in a revival the target's."""
    handoff_time = move.handoff_time if epoch == move.epoch else None
    entry = HandoffEntry(
        epoch=epoch,
        time=handoff_time or transaction.wall_time,
        move_id=move.id,
        source=previous.server or move.source,
        source_epoch=previous.epoch,
    )
    transaction.put(HANDOFF_HISTORY[f"{move.tenant}/{epoch}"], entry)
