"""What the move protocol needs from a database server."""

from typing import Protocol

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.records import Record
from tenantshift.protocol.commands import CopyEntry, DiskScan, FreezePoint
from tenantshift.protocol.types import (
    CopyId,
    Footprint,
    InitialCopySpec,
    LogPosition,
    MoveParameters,
    TenantUsage,
)


class ProgressCallback(Protocol):
    def __call__(self, byte_count: int) -> None:
        """Count `byte_count` more bytes (0 is allowed), and restart the progress deadline."""


class Driver(Protocol):
    """Called only on the primary, between `ServerService.start_primary` and `stop_primary`.

    Any call may be cancelled. After `UnavailableError` or `OutcomeUnknownError` it is repeated, so
    each must be idempotent; a `RefusedError` aborts the move with its message and `cause`.
    `MoveWaitingError` is repeated without a timeout, and shown to the operator. When a member stops
    being the primary, no clean-up call is made: the driver drops its volatile state itself, and
    the next primary resumes from the ledger.
    """

    @property
    def ledger(self) -> LocalLedger: ...

    async def commit(self, record: Record) -> None:
        """Make `record` durable on every promotable member, and apply it there in log order.

        Applying means `ledger.apply_record` and, unless that refuses the record, its effect:

        - `CreationFinished`, `ImportActivated`: the copy serves requests and counts as usage.
        - `HandoffCommitted`: the frozen copy serves no read from the start of this call. Once
          applied, queued and later requests get `ledger.find_redirect`. Its subclass `CopyFenced`
          has the same effect on a copy that is not frozen, and may precede `start_primary`.
        - `DeletionStarted` subclasses: the copy accepts no more requests or imported data.
        - `DeletionFinished`: the copy no longer counts as usage.
        - `ImportStaged`: the import is durable, uses no session, and accepts no data.
        - `CopyRevived`: the data is renamed to the new epoch and serves requests.

        Raise `RefusedError` only if the record definitely has no effect. Raise any other error
        only if this member then stops being the primary in its generation.
        """

    async def confirm_primary(self) -> None:
        """Return once `ledger` is known to include every record committed before this call."""

    async def confirm_redundancy(self, copy: CopyId, source_standby_count: int | None) -> None:
        """Return once `copy` and the ledger are stored at the server's required redundancy.

        That covers everything committed before this call. Otherwise raise `UnavailableError`.
        A driver may accept less, if the copy that `copy` replaces has no more live standbys.
        """

    def get_usage(self) -> Footprint:
        """Return the usage outside reservations, with the margin and files about to be created.

        Must not take time proportional to the number of tenants.
        """

    def get_committed_position(self) -> LogPosition:
        """Return the log position that `ledger` and the usage reflect."""

    def get_request_rate(self) -> float:
        """Return the smoothed requests per second of all active copies."""

    def get_tenant_usage(self, copy: CopyId) -> TenantUsage:
        """`copy` is active."""

    async def scan_disks(self) -> list[DiskScan]:
        """Return what is really stored, for each in-sync member."""

    async def list_unmanaged_databases(self) -> list[str]:
        """Return the data that a rebuild would erase although the ledger does not know it."""

    async def create_copy(self, spec: InitialCopySpec) -> None:
        """Store the copy's initial contents durably, within its reservation."""

    async def delete_copy(self, entry: CopyEntry) -> None:
        """Stop all work on the copy, then durably remove it from every in-sync member.

        That includes whatever its import or export left behind.
        """

    async def copy_until_caught_up(
        self, move: MoveParameters, report_progress: ProgressCallback
    ) -> None:
        """Source: start or resume the transfer. Return when a freeze would be short.

        The target's driver calls `ServerService.extend_reservation` before it outgrows its
        reservation. After `CutoverBlockedError`, the move waits or is staged.
        """

    async def stage_copy(self, move: MoveParameters, report_progress: ProgressCallback) -> None:
        """Source: start or resume the transfer. Return when the import is complete and verified.

        `close_export` follows. A later run continues from that import.
        """

    async def freeze(self, move: MoveParameters) -> FreezePoint:
        """Source: hold new writes, and wait until those in progress have committed."""

    async def unfreeze(self, move: MoveParameters) -> None:
        """Source: resume reads and writes if the copy is active. It need not be frozen."""

    async def close_export(self, move: MoveParameters) -> None:
        """Source: stop the transfer and release its resources. It need not have started."""

    async def verify_import(self, copy: CopyId, point: FreezePoint) -> None:
        """Target: apply `point.changes`, and raise unless the import then equals `point`.

        `ImportPrepared` is committed next. By then the whole import must be durable on every
        promotable member. Raise `UnavailableError` if copying again can repair a difference.
        """
