"""The agent's side of `role sync`, `tenant roles` and the role checks of `doctor`."""

import contextlib
from collections.abc import Callable

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access.indirect_roles import read_all_roles
from tenantshift.postgres.access.logins import record_logins, store_logins
from tenantshift.postgres.databases import DatabaseNames
from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.schema.roles import list_disabled_roles, read_database_roles, read_roles
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SessionLostError
from tenantshift.protocol import postgres
from tenantshift.protocol.errors import NotFoundError, RefusedError, StaleEpochError
from tenantshift.protocol.postgres import DatabaseRole, RoleKind
from tenantshift.protocol.types import CopyRole


async def list_enabled_roles(server: PostgresServer) -> list[DatabaseRole]:
    disabled = set(await list_disabled_roles(server))
    return [role for role in await read_roles(server) if role.name not in disabled]


async def collect_required_roles(
    server: PostgresServer, databases: list[str]
) -> dict[str, DatabaseRole]:
    required: dict[str, DatabaseRole] = {}
    for database in databases:
        for role in (await read_database_roles(server, database)).roles:
            if role.kind is RoleKind.TENANT or (
                role.kind is RoleKind.SERVER and role.name not in required
            ):
                required[role.name] = role
    return required


class RoleCommands:
    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        names: DatabaseNames,
        notify_poolers: Callable[[], None],
    ) -> None:
        self._server = server
        self._ledger = ledger
        self._names = names
        self._notify_poolers = notify_poolers

    async def _find_login_role(self, name: str) -> DatabaseRole | None:
        for role in await read_roles(self._server, [name]):
            if "REPLICATION" in role.attributes and not role.is_superuser:
                raise RefusedError(
                    f'role "{name}" has REPLICATION, so a standby may depend on its password: '
                    "change it with ALTER ROLE on each server"
                )
            if role.can_log_in and not role.is_superuser:
                return role
        return None

    async def get_verifier(self, request: postgres.GetRoleVerifier) -> str:
        role = await self._find_login_role(request.role)
        if role is None or role.verifier is None:
            raise NotFoundError(
                f"{request.role!r} is not an ordinary login role with a password "
                f"on {request.server}"
            )
        return role.verifier

    async def set_verifier(self, request: postgres.SetRoleVerifier) -> bool:
        if not await self._find_login_role(request.role):
            return False
        role, verifier = quote_identifier(request.role), quote_literal(request.verifier)
        async with self._server.borrow_session() as session:
            await session.commit_durably(f"ALTER ROLE {role} PASSWORD {verifier}")
        self._notify_poolers()
        return True

    async def update_tenant_roles(self, request: postgres.UpdateTenantRoles) -> dict[str, str]:
        server, state, copy = self._server, self._ledger.state, request.copy
        if state.get_role(copy) is not CopyRole.ACTIVE:
            raise StaleEpochError(f"the server has no active copy {copy}: run the command again")
        if request.logins and copy.tenant in state.exports:
            raise RefusedError(f"tenant {copy.tenant} is moving: run the command again afterwards")
        for name in request.logins:
            roles = await read_roles(server, [name])
            if not any(role.can_log_in and not role.is_superuser for role in roles):
                raise NotFoundError(f"{name!r} is not an ordinary login role on {request.server}")
        database = self._names.get_name(copy)
        await record_logins(server)
        if request.logins:
            await store_logins(server, database, request.logins)
            async with server.borrow_session() as session:  # This flushes the earlier commit.
                await session.commit_durably(
                    "SELECT pg_logical_emit_message(true, 'tenantshift', '')"
                )
        try:
            with contextlib.closing(await server.open_session(database)) as session:
                required = await read_all_roles(server, session, database)
        except SessionLostError:  # The database is frozen or closed.
            required = await read_database_roles(server, database)
        return {role.name: role.kind for role in required.roles}
