"""The target's volatile state of one move."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.access.hba import HbaCheck
from tenantshift.postgres.access.registry import RoleRegistry
from tenantshift.postgres.access.transfer import AccessImport, ProvideAccess
from tenantshift.postgres.moves.change_feeds import FeedImport, ProvideFeeds
from tenantshift.postgres.moves.copy_engine import CopyTarget
from tenantshift.postgres.sql.catalog_text import refuse_invalid_text
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.postgres.transfer.import_progress import build_interruption_error
from tenantshift.postgres.transfer.messages import ApplyBatch
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.types import CopyId


@dataclass(frozen=True)
class IncomingContext:
    """What all incoming moves of a server share."""

    server: PostgresServer
    names: DatabaseNames
    roles: RoleRegistry
    gateways: GatewayClient
    start_copy: Callable[[CopyId, bytes], CopyTarget]
    """Takes the target's copy and the source's transfer ID."""


class IncomingMove:
    """Receives a tenant's roles and data, and verifies them before the commit point."""

    def __init__(self, context: IncomingContext, copy: CopyId) -> None:
        self._context = context
        self._copy = copy
        self._access: AccessImport | None = None
        self._target: CopyTarget | None = None
        self._transfer_id = b""
        self._transfer_lock = asyncio.Lock()
        self._is_closed = False
        self._feeds = FeedImport(context.server, context.names.get_name(copy))

    async def provide_access(self, request: ProvideAccess) -> None:
        context = self._context
        names = [*(role.name for role in request.access.roles.roles), *request.access.logins]
        refuse_invalid_text(" ".join(names), "the name of one of the tenant's roles")
        if self._access is None:
            hba = HbaCheck(context.server, context.gateways, request.move)
            self._access = AccessImport(
                context.server, context.names, context.roles, hba, self._copy
            )
        await self._access.provide_access(request.access)

    async def provide_feeds(self, request: ProvideFeeds) -> None:
        async with self._transfer_lock:
            await self._feeds.provide_feeds(request.slots)

    async def apply_batch(self, request: ApplyBatch) -> list[str] | None:
        async with self._transfer_lock:
            if request.transfer_id > self._transfer_id and request.sequence == 1:
                await self._replace_transfer(request.transfer_id)
        if self._target is None or request.transfer_id != self._transfer_id:
            raise build_interruption_error(self._copy)
        return await self._target.apply_batch(request)

    async def _replace_transfer(self, transfer_id: bytes) -> None:
        await self._feeds.discard_slots()
        if self._target:
            await self._target.close()
        if not self._is_closed:
            self._target = self._context.start_copy(self._copy, transfer_id)
            self._transfer_id = transfer_id

    async def verify_import(self, point: FreezePoint) -> None:
        if self._target is None or self._access is None or self._transfer_lock.locked():
            raise build_interruption_error(self._copy)
        self._target.check_freeze_point(msgspec.msgpack.decode(point.changes, type=FreezePoint))
        names = self._context.names
        if self._target.has_new_type_oids:
            entry = names.get_entry(self._copy)._replace(types_epoch=self._copy.epoch)
            await names.store_entry(self._copy, entry)
        name_check = names.check_name_unused(names.get_original_name(self._copy))
        await gather_all(
            [self._access.verify_access(), name_check, self._feeds.create_slots(point.digest)]
        )

    async def close(self) -> None:
        self._is_closed = True
        self._feeds.close()
        if self._access:
            await self._access.close()
        if self._target:
            await self._target.close()
