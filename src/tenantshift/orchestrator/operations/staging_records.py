"""The catalog record of an empty server that stages copies, and the transactions that open it."""

from enum import StrEnum

from msgspec.structs import replace

from tenantshift.catalog.records import Record
from tenantshift.catalog.servers import get_server_keys, read_server, write_server
from tenantshift.catalog.sync_states import request_unsynced
from tenantshift.catalog.tables import AnyKey, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.types import ServerState


class StagingPhase(StrEnum):
    COPYING = "copying"  # The operation's moves to the server are admitted as `is_stage_only`.
    SYNCING = "syncing"
    CUTTING_OVER = "cutting_over"
    CANCELLING = "cancelling"


class StagingRecord(Record, frozen=True, kw_only=True):
    """Exists for as long as a move to `target` may wait for its cutover."""

    target: str
    incarnation: int
    operation_id: str
    source: str | None = None  # in a chain, the only server whose drain uses `target`
    phase: StagingPhase = StagingPhase.COPYING

    def is_open_to(self, operation_id: str, source: str | None) -> bool:
        """Whether the drain of `source`, or a fill if that is None, may plan moves to `target`."""
        return operation_id == self.operation_id and self.source in (None, source)


STAGINGS = Table("fleet/staging/", StagingRecord)  # by target


def get_staging_keys(target: str) -> list[AnyKey]:
    return [STAGINGS[target], *get_server_keys(target)]


def open_staging(
    transaction: RecordTransaction, target: str, operation_id: str, source: str | None = None
) -> bool:
    """Reserve `target` for the operation. Return False unless it is active, empty and unused."""
    server, capacity = read_server(transaction, target)
    previous = transaction.get(STAGINGS[target])
    if previous is not None and previous.incarnation == server.incarnation:
        return False
    if server.state is not ServerState.ACTIVE or not capacity.is_empty:
        return False
    if server.is_spare:
        write_server(transaction, replace(server, is_spare=False))
    request_unsynced(transaction, target, operation_id)
    record = StagingRecord(
        target=target, incarnation=server.incarnation, operation_id=operation_id, source=source
    )
    transaction.put(STAGINGS[target], record)
    return True


def set_spare(transaction: RecordTransaction, name: str, *, is_spare: bool) -> None:
    server = read_server(transaction, name).server
    if server.is_spare != is_spare:
        write_server(transaction, replace(server, is_spare=is_spare))
