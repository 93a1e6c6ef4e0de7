"""The agent's side of `role sync`, `tenant roles` and the role checks of `doctor`."""

import contextlib
from functools import partial

from msgspec.structs import replace

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access.boundary import read_role_graph
from tenantshift.postgres.access.indirect_roles import read_all_roles
from tenantshift.postgres.access.logins import record_logins, store_logins
from tenantshift.postgres.access.restriction import restrict_connections
from tenantshift.postgres.access.vacant_roles import select_vacant_names
from tenantshift.postgres.schema.role_uses import list_inactive_databases
from tenantshift.postgres.schema.roles import (
    DatabaseRoles,
    list_disabled_roles,
    read_database_roles,
    read_roles,
)
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.postgres.state.role_catalog import build_verifier_change
from tenantshift.protocol import postgres
from tenantshift.protocol.access import RoleNode
from tenantshift.protocol.errors import NotFoundError, RefusedError, StaleEpochError
from tenantshift.protocol.gateways import GetRoleVersion
from tenantshift.protocol.postgres import DatabaseRole, RoleKind
from tenantshift.protocol.types import CopyRole

MAX_CONCURRENT_QUERIES = 3


async def list_enabled_roles(server: PostgresServer) -> list[DatabaseRole]:
    disabled = set(await list_disabled_roles(server))
    return [role for role in await read_roles(server) if role.name not in disabled]


async def collect_required_roles(
    server: PostgresServer, databases: list[str]
) -> dict[str, DatabaseRole]:
    required: dict[str, DatabaseRole] = {}
    read = partial(read_database_roles, server)
    for database_roles in await map_concurrently(read, databases, MAX_CONCURRENT_QUERIES):
        for role in database_roles.roles:
            if role.kind is RoleKind.TENANT or (
                role.kind is RoleKind.SERVER and role.name not in required
            ):
                required[role.name] = role
    return required


async def read_occupied_graph(server: PostgresServer) -> dict[str, RoleNode]:
    """Return all roles, without the memberships of vacant ones, which a move would replace."""
    nodes = (await read_role_graph(server)).nodes
    names = {
        name for member, node in nodes.items() for g in node.memberships for name in (g, member)
    }
    retired = await list_inactive_databases(server)
    vacant = await select_vacant_names(server, list(names), retired)
    return {
        name: replace(
            node,
            memberships={g: item for g, item in node.memberships.items() if not {g, name} & vacant},
        )
        for name, node in nodes.items()
    }


class RoleCommands:
    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        names: DatabaseNames,
    ) -> None:
        self._server = server
        self._ledger = ledger
        self._names = names

    async def _find_login_role(self, name: str) -> DatabaseRole | None:
        """A role without LOGIN counts if it has a password, which it would otherwise get back."""
        await self._server.refresh_verifiers([name], 0)
        for role in await read_roles(self._server, [name]):
            if "REPLICATION" in role.attributes and not role.is_superuser:
                raise RefusedError(
                    f'role "{name}" has REPLICATION, so a standby may depend on its password: '
                    "change it with ALTER ROLE on each server"
                )
            if (role.can_log_in or role.verifier) and not role.is_superuser:
                return role
        return None

    async def get_verifier(self, request: postgres.GetRoleVerifier) -> str:
        role = await self._find_login_role(request.role)
        is_disabled = await list_disabled_roles(self._server, [request.role])
        if role is None or role.verifier is None or is_disabled:
            raise NotFoundError(
                f"{request.role!r} is not an ordinary login role with a password "
                f"on {request.server}"
            )
        return role.verifier

    async def get_version(self, request: GetRoleVersion) -> str | None:
        await self._server.refresh_verifiers([request.role], 0)
        query = "SELECT version FROM tenantshift.authid WHERE rolname = %s"
        versions = await self._server.fetch_column(query, request.role)
        return versions[0] if versions and await self._find_login_role(request.role) else None

    async def set_verifier(self, request: postgres.SetRoleVerifier) -> None:
        """Compare and swap. Only a superuser can lock the role, and so exclude `ALTER ROLE`."""
        role, verifier, version = map(
            quote_literal, (request.role, request.verifier, request.expected_version)
        )
        await self._server.refresh_verifiers([request.role], 0)
        lock = "FOR NO KEY UPDATE" * self._server.capabilities.is_superuser
        update = f"""BEGIN
            PERFORM FROM tenantshift.authid
            WHERE rolname = {role} AND (version = {version} OR rolpassword = {verifier}) {lock};
            IF NOT FOUND THEN RAISE 'role % has changed meanwhile: run the command again', {role};
            END IF;
            {build_verifier_change(request.role, request.verifier)}; END"""
        async with self._server.borrow_session() as session:
            await session.commit_durably(f"DO {quote_literal(update)}")

    async def _check_listed_role(self, name: str) -> None:
        server = self._server
        role = next(iter(await read_roles(server, [name])), None)
        if role and role.can_log_in and not role.is_superuser:
            return
        if role and await list_disabled_roles(server, [name]):
            fix = f"ALTER ROLE {quote_identifier(name)} LOGIN"
            raise RefusedError(
                f'role "{name}" was disabled when its last database left this server: run {fix}'
                f"{'' if role.verifier else ' with a PASSWORD'}, and then this command again"
            )
        raise NotFoundError(f"{name!r} is not an ordinary login role on this server")

    async def update_tenant_roles(self, request: postgres.UpdateTenantRoles) -> dict[str, str]:
        server, state, copy = self._server, self._ledger.state, request.copy
        if state.get_role(copy) is not CopyRole.ACTIVE:
            raise StaleEpochError(f"the server has no active copy {copy}: run the command again")
        if (request.logins or request.restricts_connect) and copy.tenant in state.exports:
            raise RefusedError(f"tenant {copy.tenant} is moving: run the command again afterwards")
        database = self._names.get_name(copy)
        added_names = [name for name, is_carried in request.logins.items() if is_carried]
        for name in added_names:
            await self._check_listed_role(name)
        await record_logins(server)
        if request.logins:
            await store_logins(server, database, request.logins)
            async with server.borrow_session() as session:  # This flushes the earlier commit.
                await session.commit_durably(
                    "SELECT pg_logical_emit_message(true, 'tenantshift', '')"
                )
        if request.restricts_connect:
            await restrict_connections(
                server, database, await self._read_roles(database), added_names
            )
        try:
            required = await self._read_roles(database)
        except SessionLostError:  # The database is frozen or closed.
            required = await read_database_roles(server, database)
        return {role.name: role.kind for role in required.roles}

    async def _read_roles(self, database: str) -> DatabaseRoles:
        with contextlib.closing(await self._server.open_session(database)) as session:
            return await read_all_roles(self._server, session, database)
