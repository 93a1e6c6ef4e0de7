"""The target's commands: reserve, stage, prepare, activate and discard imports."""

import asyncio
import contextlib
from weakref import WeakValueDictionary

from tenantshift.handoff import records
from tenantshift.handoff.copies import CopyLifecycle
from tenantshift.handoff.primary import Primary
from tenantshift.protocol.commands import (
    ActivateImport,
    CopyStatus,
    DiscardImport,
    PrepareImport,
    RevokeImport,
    RevokePrepare,
    StageImport,
    StartImport,
)
from tenantshift.protocol.errors import FailureCause, StaleEpochError, attribute_errors
from tenantshift.protocol.types import CopyId, CopyRole, Footprint


class Target:
    def __init__(self, primary: Primary, copies: CopyLifecycle) -> None:
        self._primary = primary
        self._copies = copies
        self._prepare_locks: WeakValueDictionary[CopyId, asyncio.Lock] = WeakValueDictionary()
        self._running_activations: dict[records.ImportActivated, asyncio.Event] = {}

    async def start_import(self, command: StartImport) -> CopyStatus:
        record = records.ImportStarted(command.move, catalog=command.catalog)
        if not self._primary.is_applied(record):
            self._primary.problems.check_accepts_imports()
        elif self._primary.state.get_role(command.move.target_copy) is CopyRole.IMPORTING:
            self._primary.get_resources().check_disk_space(0)  # The command repeats during a copy.
        with attribute_errors(FailureCause.TARGET):
            await self._primary.commit_reservation(record, command.move.footprint)
        if command.move.run_number:
            await self._resume_import(records.ImportResumed(command.move, catalog=command.catalog))
        return self._primary.get_copy_status(command.move.target_copy)

    async def _resume_import(self, record: records.ImportResumed) -> None:
        if not self._primary.is_applied(record):
            await self._commit_between_prepares(record, record.move.target_copy)

    async def stage_import(self, command: StageImport) -> CopyStatus:
        record = records.ImportStaged(command.copy, command.run_number, catalog=command.catalog)
        await self._commit_between_prepares(record, command.copy)
        return self._primary.get_copy_status(command.copy)

    async def _commit_between_prepares(self, record: records.Record, copy: CopyId) -> None:
        """If `copy` is no longer an import, the role in the caller's reply says so."""
        async with self._prepare_locks.setdefault(copy, asyncio.Lock()):
            with contextlib.suppress(StaleEpochError):
                await self._primary.commit(record)

    async def extend_reservation(self, copy: CopyId, required: Footprint) -> None:
        entry = self._primary.state.copies.get(copy)
        if entry is None or entry.reservation is None:
            raise StaleEpochError(f"copy {copy} has no reservation")
        increase = (required | entry.reservation) - entry.reservation
        if increase != Footprint():
            record = records.ReservationExtended(copy, required)
            with attribute_errors(FailureCause.TARGET):
                await self._primary.commit_reservation(record, increase)

    async def prepare_import(self, request: PrepareImport) -> int:
        copy, point, primary = request.copy, request.point, self._primary
        record = records.ImportPrepared(
            copy,
            point.lsn,
            request.token_hash,
            request.source_generation,
            request.tenant_id,
            request.run_number,
        )
        # The check must see the previous prepare, because the verification applies changes.
        async with self._prepare_locks.setdefault(copy, asyncio.Lock()):
            primary.driver.ledger.check_record(record)
            await primary.driver.verify_import(copy, point)
            await primary.commit(record)
        entry = primary.state.copies.get(copy)
        return max(record.lsn, entry.prepared_lsn if entry else 0)

    async def activate_copy(self, copy: CopyId, token: bytes) -> None:
        """Concurrent calls share one record. A second one would cost its caller another commit."""
        record = records.ImportActivated(copy, token)
        while finished := self._running_activations.get(record):
            await finished.wait()
        self._running_activations[record] = asyncio.Event()
        try:
            await self._primary.commit_activation(record, copy)
        finally:
            self._running_activations.pop(record).set()

    async def activate_import(self, request: ActivateImport) -> CopyStatus:
        await self.activate_copy(request.copy, request.token)
        return self._primary.get_copy_status(request.copy)

    async def discard_import(self, command: DiscardImport) -> CopyStatus:
        record = records.ImportDiscarded(
            command.copy, source_aborted=command.source_aborted, catalog=command.catalog
        )
        return await self._discard_import(record, command.wait_seconds)

    async def revoke_prepare(self, request: RevokePrepare) -> CopyStatus:
        record = records.PrepareRevoked(request.copy, request.source_generation)
        await self._commit_between_prepares(record, request.copy)
        await self._primary.driver.confirm_primary()  # The record may have been a repetition.
        return self._primary.get_copy_status(request.copy)

    async def revoke_import(self, request: RevokeImport) -> CopyStatus:
        """A copy that was activated is reported as retired, even if it is gone by now."""
        copy, state = request.copy, self._primary.state
        handoff = state.handoffs.get(copy.tenant)
        has_left = handoff is not None and handoff.epoch > copy.epoch
        if has_left or state.deleted_epochs.get(copy.tenant, 0) >= copy.epoch:
            return CopyStatus(CopyRole.RETIRED, self._primary.build_report())
        record = records.ImportDiscarded(copy, source_aborted=True)
        return await self._discard_import(record, wait_seconds=0)

    async def _discard_import(
        self, record: records.ImportDiscarded, wait_seconds: float
    ) -> CopyStatus:
        with contextlib.suppress(StaleEpochError):  # The reply's role says why the copy was kept.
            await self._primary.commit(record)
        return await self._copies.wait_for_deletion(record.copy, wait_seconds)
