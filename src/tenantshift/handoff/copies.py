"""Creating, reviving and deleting the copies on a server."""

import asyncio
import contextlib
import functools

from tenantshift.handoff import records
from tenantshift.handoff.primary import Primary
from tenantshift.protocol.commands import (
    ConfirmCopy,
    CopyEntry,
    CopyStatus,
    CreateTenants,
    CreationStatus,
    DeleteTenant,
    DropRetiredCopy,
    FenceDatabase,
    KeepCopy,
    ReviveCopy,
    is_final_refusal,
)
from tenantshift.protocol.errors import RefusedError, StaleEpochError
from tenantshift.protocol.types import CopyId, CopyRole, InitialCopySpec


class CopyLifecycle:
    def __init__(self, primary: Primary) -> None:
        self._primary = primary

    def resume_deletions(self) -> None:
        for copy in self._primary.state.copies:
            self._start_deletion(copy)

    async def create_tenants(self, command: CreateTenants) -> CreationStatus:
        creations = (self._wait_for_creation(spec, command) for spec in command.specs)
        outcomes = await asyncio.gather(*creations, return_exceptions=True)
        refusals = {}
        for spec, outcome in zip(command.specs, outcomes, strict=True):
            if isinstance(outcome, RefusedError) and is_final_refusal(outcome):
                refusals[spec.copy.tenant] = (outcome.code, str(outcome))
            elif isinstance(outcome, BaseException):
                raise outcome
        is_finished = CopyRole.CREATING not in outcomes
        return CreationStatus(is_finished, refusals, self._primary.build_report())

    async def _wait_for_creation(self, spec: InitialCopySpec, command: CreateTenants) -> CopyRole:
        primary = self._primary
        record = records.CreationStarted(spec, catalog=command.catalog)
        await primary.commit_reservation(record, spec.footprint)
        if primary.state.get_role(spec.copy) is CopyRole.CREATING:
            primary.jobs.start(("create", spec.copy), lambda: self._create_copy(spec))
            await primary.jobs.wait(command.wait_seconds, ("create", spec.copy))
        role = primary.state.get_role(spec.copy)
        if role is not CopyRole.CREATING and role is not CopyRole.ACTIVE:
            raise StaleEpochError(f"copy {spec.copy} is {role or 'absent'}")
        return role

    async def _create_copy(self, spec: InitialCopySpec) -> None:
        await self._primary.driver.create_copy(spec)
        await self._primary.commit_activation(records.CreationFinished(spec.copy), spec.copy)

    async def fence_database(self, command: FenceDatabase) -> None:
        primary, spec = self._primary, command.spec
        await primary.commit(records.CreationStarted(spec, catalog=command.catalog))
        if primary.state.get_role(spec.copy) is CopyRole.CREATING:
            await primary.driver.create_copy(spec)
            await primary.commit(records.CopyFenced(command.move, catalog=command.catalog))

    async def revive_copy(self, command: ReviveCopy) -> CopyStatus:
        revived = CopyId(command.copy.tenant, command.epoch)
        record = records.CopyRevived(command.copy, revived, catalog=command.catalog)
        await self._primary.commit(record)
        return self._primary.get_copy_status(revived)

    async def keep_copy(self, command: KeepCopy) -> None:
        await self._primary.commit(records.CopyKept(command.copy, catalog=command.catalog))

    async def delete_tenant(self, command: DeleteTenant) -> CopyStatus:
        record = records.TenantDeleted(command.copy, command.keep_data, catalog=command.catalog)
        await self._primary.commit(record)
        return await self.wait_for_deletion(command.copy, command.wait_seconds)

    async def drop_retired_copy(self, command: DropRetiredCopy) -> CopyStatus:
        record = records.RetiredCopyDropped(
            command.copy, erasure_revision=command.erasure_revision, catalog=command.catalog
        )
        with contextlib.suppress(StaleEpochError):  # The reply's role says why the copy was kept.
            await self._primary.commit(record)
        return await self.wait_for_deletion(command.copy, command.wait_seconds)

    async def confirm_copy(self, request: ConfirmCopy) -> CopyStatus:
        await self._primary.driver.confirm_primary()
        status = self._primary.get_copy_status(request.copy)
        if request.check_redundancy and status.role in records.ACTIVATED_ROLES:
            await self._primary.driver.confirm_redundancy(
                request.copy, request.source_standby_count
            )
        return status

    async def wait_for_deletion(self, copy: CopyId, wait_seconds: float) -> CopyStatus:
        self._start_deletion(copy)
        await self._primary.jobs.wait(wait_seconds, ("delete", copy))
        return self._primary.get_copy_status(copy)

    def _start_deletion(self, copy: CopyId) -> None:
        entry = self._primary.state.copies.get(copy)
        if entry and entry.role is CopyRole.DELETING and not entry.is_deferred:
            self._primary.jobs.start(("delete", copy), functools.partial(self._delete_copy, entry))

    async def _delete_copy(self, entry: CopyEntry) -> None:
        await self._primary.jobs.cancel(("create", entry.copy))
        await self._primary.problems.tasks.retry_action(
            f"deleting copy {entry.copy}", lambda: self._primary.driver.delete_copy(entry)
        )
        await self._primary.commit(records.DeletionFinished(entry.copy))
