"""Creates, lists, pins and deletes tenants."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.admission import AdmissionError, CreationRequest, admit_deletion
from tenantshift.catalog.keys import CREATIONS, DELETIONS, PLACEMENTS, TENANT_INDEX
from tenantshift.catalog.pins import get_pin_keys, write_pin
from tenantshift.catalog.placements import (
    build_unknown_tenant_error,
    read_placement,
)
from tenantshift.catalog.records import MoveRecord, Placement
from tenantshift.catalog.servers import (
    check_not_recovering,
    check_placements_current,
    get_server_keys,
)
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.admin.tenant_creation import TenantCreation
from tenantshift.orchestrator.admin.tenant_views import build_tenant_views, list_live_copies
from tenantshift.orchestrator.consistency.live_copy import confirm_live_copy
from tenantshift.orchestrator.consistency.witnesses import check_deletion_witnessed
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.workflows.moves import cancel_move
from tenantshift.protocol import admin
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    PreconditionFailedError,
    RefusedError,
    TenantNotFoundError,
)
from tenantshift.protocol.types import CopyId, MovePhase

CANCELLATION_TIMEOUT_SECONDS = 10.0


class TenantAdmin:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._catalog = core.catalog

    async def list_tenants(self, query: admin.TenantQuery) -> admin.TenantPage:
        """A page may have fewer items than the limit, because tombstones are omitted."""
        check_not_recovering(self._core.fleet.region)
        if query.server is None:
            placements = await self._catalog.read_page(
                PLACEMENTS,
                name_prefix=query.prefix or "",
                after_name=query.after,
                limit=query.limit,
            )
        else:
            placements = await self._read_server_page(query.server, query)
        next_cursor = next(reversed(placements)) if len(placements) == query.limit else None
        views = await build_tenant_views(self._core, placements)
        items = [view for view in views if query.server in (None, view.server)]
        return admin.TenantPage(items=items, next_cursor=next_cursor)

    async def get_tenant(self, name: str) -> admin.TenantView:
        views = await build_tenant_views(self._core, {name: await self._read_placement(name)})
        if not views:
            raise build_unknown_tenant_error(name)
        return replace(views[0], copies=await list_live_copies(self._core, views[0]))

    async def list_used_names(self, names: Sequence[str]) -> list[str]:
        """Return those of `names` that a tenant has, or is being created with."""
        placements = await self._catalog.read_records(PLACEMENTS, names)
        return [name for name, p in placements.items() if p.server or p.workflow_id]

    async def create_tenants(self, specs: list[admin.TenantSpec]) -> admin.TenantBatchResult:
        return await self.create_requested_tenants(list(map(_build_creation_request, specs)))

    async def create_requested_tenants(
        self, requests: Sequence[CreationRequest]
    ) -> admin.TenantBatchResult:
        fleet, creation = self._core.fleet, TenantCreation(self._core, requests)
        check_not_recovering(fleet.region)
        await creation.run()
        for server in {p.server for p in creation.placements.values() if p.server}:
            check_placements_current(fleet.region, fleet.get_server(server), fleet.boot_id)
        errors = {
            name: admin.ErrorView(code=error.code, message=str(error), retryable=error.retryable)
            for name, error in creation.errors.items()
        }
        views = await build_tenant_views(self._core, creation.placements)
        return admin.TenantBatchResult(tenants=views, errors=errors)

    async def update_tenant(self, name: str, update: admin.TenantUpdate) -> admin.TenantView:
        """An open move that the new constraints forbid is cancelled first."""
        try:
            async with asyncio.timeout(CANCELLATION_TIMEOUT_SECONDS):
                while not await self._try_update(name, update):
                    pass
        except TimeoutError:
            raise OutcomeUnknownError(
                f"the update of tenant {name} waits for the catalog, or for the end of its move"
            ) from None
        return await self.get_tenant(name)

    async def _try_update(self, name: str, update: admin.TenantUpdate) -> bool:
        """Return False if the tenant's placement has changed meanwhile."""
        placement = await self._read_placement(name)
        if placement.server is None:
            return True
        if placement.workflow_id:
            await self._catalog.synchronize_mirror()
        move = self._core.fleet.open_moves.get(placement.workflow_id or "")
        if move and self._is_move_forbidden(move, update):
            await cancel_move(self._core, move, "the tenant was pinned")
            await self._wait_until_decided(move.id)
            if (await self._read_placement(name)).server == move.target:
                raise RefusedError(f"tenant {name} has already cut over to server {move.target}")
            return False
        server, expiry = placement.server, update.pin_expires_at

        def write_unless_changed(transaction: RecordTransaction) -> bool:
            expires_at = expiry.timestamp() if expiry else None
            return read_placement(transaction, name) == placement and write_pin(
                transaction, name, server, update.pinned, update.selector, expires_at
            )

        return await self._catalog.transact(get_pin_keys(name, server), write_unless_changed)

    def _is_move_forbidden(self, move: MoveRecord, update: admin.TenantUpdate) -> bool:
        labels = self._core.fleet.get_server(move.target).labels
        return bool(update.pinned) or not (update.selector or {}).items() <= labels.items()

    async def _wait_until_decided(self, move_id: str) -> None:
        moves = self._core.fleet.open_moves
        await self._catalog.mirror.wait_until(
            lambda: move_id not in moves or moves[move_id].is_decided
        )

    async def delete_tenant(self, name: str, epoch: int | None = None) -> None:
        """Return once the tenant's files are gone. An open move is cancelled first.

        `epoch`, by default the current one, is any epoch that the tenant has had. It keeps a
        delayed request from deleting a later tenant of the same name.
        """
        placement = await self._read_placement(name)
        if placement.last_epoch == 0:
            raise build_unknown_tenant_error(name)
        epoch = placement.last_epoch if epoch is None else epoch
        while placement.server or placement.workflow_id:
            _check_not_recreated(name, placement, epoch)
            if placement.workflow_id:
                await self._end_workflow(placement.workflow_id)
            elif placement.server:
                copy = CopyId(name, placement.epoch)
                await self._start_deletion(copy, placement.server, keep_data=False)
            placement = await self._read_placement(name)
        if placement.is_released:
            raise RefusedError(f"tenant {name} was released, so its database still exists")
        await check_deletion_witnessed(self._core, CopyId(name, placement.epoch))

    async def release_tenant(self, copy: CopyId, epoch: int) -> None:
        """Remove the tenant whose live copy is `copy`, and keep its database.

        `epoch` is as for `delete_tenant`.
        """
        name = copy.tenant
        placement = await self._read_placement(name)
        _check_not_recreated(name, placement, epoch)
        if placement.server and placement.epoch == copy.epoch and not placement.workflow_id:
            await self._confirm_copy_is_releasable(name, placement)
            await self._start_deletion(copy, placement.server, keep_data=True)
            placement = await self._read_placement(name)
        if placement.workflow_id:
            await self._catalog.synchronize_mirror()
            await self._catalog.mirror.wait_until_absent(DELETIONS[placement.workflow_id])
            placement = await self._read_placement(name)
        if placement.server or placement.workflow_id:
            raise RefusedError(
                f"tenant {name} was not released, because it has moved or its copy is not active: "
                "see `tenantshift status`"
            )
        if not placement.is_released:
            raise RefusedError(f"tenant {name} was deleted before its release")
        await check_deletion_witnessed(self._core, copy)

    async def cancel_staged_move(self, move_id: str) -> bool:
        """Return False if the move is running. Otherwise return once it has freed its tenant."""
        await self._catalog.synchronize_mirror()
        move = self._core.fleet.open_moves.get(move_id)
        if move is None or move.phase is not MovePhase.STAGED:
            return False
        await cancel_move(self._core, move, "the tenant is being released")
        await self._wait_until_decided(move.id)
        return True

    async def _confirm_copy_is_releasable(self, name: str, placement: Placement) -> None:
        """A tombstone lets earlier moves delete their retired copies without this confirmation."""
        await self._catalog.synchronize_mirror()
        has_open_move = any(move.tenant == name for move in self._core.fleet.running_moves.values())
        if has_open_move and not await confirm_live_copy(self._core, name, placement):
            raise RefusedError(f"server {placement.server} lacks the live copy of tenant {name}")

    async def _start_deletion(self, copy: CopyId, server: str, keep_data: bool) -> None:
        deletion_id = self._core.generate_id("deletion")
        admit = partial(
            admit_deletion, deletion_id=deletion_id, copy=copy, server=server, keep_data=keep_data
        )
        with contextlib.suppress(AdmissionError, TenantNotFoundError):  # The placement changed.
            await self._catalog.transact([PLACEMENTS[copy.tenant], *get_server_keys(server)], admit)

    async def _end_workflow(self, workflow_id: str) -> None:
        """Wait until the workflow no longer excludes others from its tenant."""
        await self._catalog.synchronize_mirror()
        check_not_recovering(self._core.fleet.region)
        mirror, moves = self._catalog.mirror, self._core.fleet.open_moves
        if move := moves.get(workflow_id):
            await cancel_move(self._core, move, "the tenant is being deleted")
            await self._wait_until_decided(move.id)
        await mirror.wait_until_absent(CREATIONS[workflow_id])
        await mirror.wait_until_absent(DELETIONS[workflow_id])

    async def _read_placement(self, name: str) -> Placement:
        placement = await self._catalog.read_record(PLACEMENTS[name]) or Placement()
        if placement.server is None:
            self._core.fleet.check_catalog_complete()
        return placement

    async def _read_server_page(
        self, server: str, query: admin.TenantQuery
    ) -> dict[str, Placement]:
        self._core.fleet.get_server(server)
        entries = await self._catalog.read_page(
            TENANT_INDEX,
            name_prefix=f"{server}/{query.prefix or ''}",
            after_name=query.after and f"{server}/{query.after}",
            limit=query.limit,
        )
        names = [name.removeprefix(f"{server}/") for name in entries]
        return await self._catalog.read_records(PLACEMENTS, names)


def _check_not_recreated(name: str, placement: Placement, epoch: int) -> None:
    if epoch < min(placement.first_epoch, placement.min_first_epoch or placement.first_epoch):
        raise PreconditionFailedError(f"tenant {name} was created again after {epoch=}")
    if epoch < max(placement.first_epoch, min(placement.recovered_epoch, placement.epoch)):
        raise RefusedError(
            f"the catalog was rebuilt, and cannot tell whether {epoch=} belongs to this tenant "
            f"{name} or to an earlier one. Check the tenant, and repeat the request with "
            f"epoch={placement.epoch}"
        )


def _build_creation_request(spec: admin.TenantSpec) -> CreationRequest:
    return CreationRequest(
        tenant=spec.name,
        server=spec.server,
        seed_file_count=spec.file_count,
        seed_size_bytes=spec.size_bytes,
        pinned=spec.pinned,
        selector=spec.selector,
        owner=spec.owner,
        template=spec.template,
    )
