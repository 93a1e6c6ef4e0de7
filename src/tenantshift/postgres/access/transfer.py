"""Gives a move's target the tenant's roles and passwords, and checks that clients can log in."""

import asyncio
import contextlib
from collections.abc import Callable

from msgspec import Struct

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.access.hba import HbaCheck
from tenantshift.postgres.access.indirect_roles import (
    IndirectAccess,
    find_indirect_access,
    read_required_roles,
)
from tenantshift.postgres.access.logins import read_logins, record_logins, store_logins
from tenantshift.postgres.access.registry import RoleRegistry
from tenantshift.postgres.access.revocation_check import build_revocation_check
from tenantshift.postgres.schema.roles import (
    DatabaseRoles,
    check_roles_unchanged,
    read_roles_by_name,
    refuse_conflict,
    refuse_other_public_grants,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlBusyError, SqlSession
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.errors import RefusedError, StaleEpochError, UnavailableError
from tenantshift.protocol.gateways import GatewayAddress
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import RoleKind
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, MoveParameters

REPLY_TIMEOUT_SECONDS = 5.0
PROBE_TIMEOUT_SECONDS = 3.0


class TenantAccess(Struct, frozen=True):
    roles: DatabaseRoles
    logins: dict[str, bool]  # as from `read_logins`
    gateways: list[GatewayAddress]  # none until the cutover is prepared
    source_name: str
    original_name: str
    types_epoch: int  # as in `DatabaseLocation`
    origin: str = "null"  # as in `DatabaseEntry`


class ProvideAccess(ServerRequest[None], frozen=True):
    """Source to target: before the copy, and before the cutover whenever `access` has changed."""

    move: MoveParameters
    access: TenantAccess

    @property
    def copy(self) -> CopyId:
        return self.move.target_copy


class AccessExport:
    """The source's side of one move."""

    def __init__(
        self, server: PostgresServer, network: Network, names: DatabaseNames, move: MoveParameters
    ) -> None:
        self._server = server
        self._client = ServerClient(network)
        self._move = move
        self._names = names
        self._entry = names.get_entry(move.source_copy)
        self._origin: str | None = None
        self._analyzed_version: int | None = None  # of the schema
        self._gateways: list[GatewayAddress] = []
        self._indirect_access = IndirectAccess()
        self._sent: TenantAccess | None = None
        self._is_confirmed = False  # The target has stored `_sent`.

    async def prepare_cutover(
        self,
        gateways: list[GatewayAddress],
        schema_version: int,
        share_results: Callable[[SqlSession], None],
    ) -> None:
        """Call this once the schema is copied, because later code fails the freeze."""
        assert self._sent is not None
        server, database, self._gateways = self._server, self._entry.name, gateways
        if self._analyzed_version != schema_version:
            with contextlib.closing(await server.open_session(database)) as session:
                share_results(session)
                self._indirect_access = await find_indirect_access(
                    server, session, database, self._sent.roles
                )
            self._analyzed_version = schema_version
            self._is_confirmed = False  # The import's database exists only now.
        await self.send_changes()

    async def send_changes(self) -> None:
        access, target = await self._read_access(), self._move.target
        if self._is_confirmed and access == self._sent:
            return
        if self._sent:
            await check_roles_unchanged(self._server, self._entry.name, self._sent.roles)
        self._sent, self._is_confirmed = access, False
        request = ProvideAccess(
            self._move, access, server=target.name, incarnation=target.incarnation
        )
        await self._client.call(target, request, REPLY_TIMEOUT_SECONDS)
        self._is_confirmed = True

    async def _read_access(self) -> TenantAccess:
        server, database = self._server, self._entry.name
        await record_logins(server)
        roles = await read_required_roles(server, database, self._indirect_access)
        if self._origin is None:
            copy, server_name = self._move.source_copy, self._move.source.name
            self._origin = await self._names.read_successor_origin(copy, server_name)
        return TenantAccess(
            roles,
            await read_logins(server, database),
            self._gateways,
            database,
            self._entry.original_name,
            self._entry.types_epoch,
            self._origin,
        )

    async def refresh_verifiers(self) -> None:
        """Let `build_role_check` see a new password, although the agent is no superuser."""
        names = [r.name for r in self._sent.roles.roles if r.verifier] if self._sent else []
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await self._server.refresh_verifiers(names, 0)
        except (UnavailableError, TimeoutError) as error:
            raise SqlBusyError(f"cannot check the passwords of the tenant: {error!r}") from None

    def build_role_check(self) -> list[str]:
        """Return statements for the handoff's transaction, which fail after a later revocation."""
        return [build_revocation_check(self._sent.roles.roles)] if self._sent else []


class AccessImport:
    """The target's side of one move."""

    def __init__(
        self,
        server: PostgresServer,
        names: DatabaseNames,
        registry: RoleRegistry,
        hba: HbaCheck,
        copy: CopyId,
    ) -> None:
        self._server = server
        self._names = names
        self._registry = registry
        self._hba = hba
        self._copy = copy
        self._access: TenantAccess | None = None
        self._lock = asyncio.Lock()
        self._is_closed = False

    async def provide_access(self, access: TenantAccess) -> None:
        async with self._lock:
            if self._is_closed:
                raise StaleEpochError(f"copy {self._copy} is not being imported")
            await self._store_access(access)

    async def close(self) -> None:
        """Return once no request can store the import's name any more."""
        async with self._lock:
            self._is_closed = True
            self._registry.access_check.discard_inspections(self._copy)

    async def _store_access(self, access: TenantAccess) -> None:
        self._access = None
        names, copy = self._names, self._copy
        await names.check_name_unused(access.original_name)
        await self._registry.import_roles(copy, access.roles)
        await self._check_logins(access)
        await store_logins(self._server, names.get_name(copy), access.logins)
        entry = names.get_entry(copy)._replace(origin=access.origin)
        await names.store_entry(
            copy, entry._replace(original_name=access.original_name, types_epoch=access.types_epoch)
        )
        self._access = access

    async def verify_access(self) -> None:
        """Repeat the checks just before the commit point."""
        if self._access is None:
            raise UnavailableError(f"copy {self._copy} has not received its roles")
        await self._check_logins(self._access)

    async def _check_logins(self, access: TenantAccess) -> None:
        required = access.roles.roles
        existing, *_ = await gather_all(
            [
                read_roles_by_name(self._server, [role.name for role in required]),
                refuse_other_public_grants(self._server, access.roles),
                self._registry.access_check.check_boundary(access.roles),
                self._hba.detect_reload(),
            ]
        )
        assert existing is not None
        for role in required:
            if role.kind.is_created and role.name not in existing:
                raise RefusedError(f'role "{role.name}" was dropped on the target')
            refuse_conflict(role.find_conflict(existing.get(role.name)))
            if role.needs_equal_password and not self._registry.access_check.has_same_password(
                role, existing[role.name]
            ):
                raise RefusedError(f'the password of role "{role.name}" changed on the target')
        logins = {
            role.name: existing[role.name]
            for role in required
            if role.kind is RoleKind.TENANT and role.can_log_in and not role.is_superuser
        }
        await self._hba.check_logins(
            access.gateways, access.source_name, access.original_name, logins
        )
