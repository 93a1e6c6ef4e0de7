"""The agent's side of `role sync`, `tenant roles` and the role checks of `doctor`."""

import contextlib
from collections.abc import Callable

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access.indirect_roles import read_all_roles
from tenantshift.postgres.access.logins import record_logins, store_logins
from tenantshift.postgres.access.role_history import build_digest_statement, has_history
from tenantshift.postgres.schema.roles import list_disabled_roles, read_database_roles, read_roles
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol import postgres
from tenantshift.protocol.errors import NotFoundError, RefusedError, StaleEpochError
from tenantshift.protocol.poolers import GetRoleVersion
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
        """A role without LOGIN counts if it has a password, which it would otherwise get back."""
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
        query = "SELECT xmin::text FROM pg_authid WHERE rolname = %s"
        versions = await self._server.fetch_column(query, request.role)
        return versions[0] if versions and await self._find_login_role(request.role) else None

    async def set_verifier(self, request: postgres.SetRoleVerifier) -> None:
        """`ALTER ROLE` cannot compare and swap."""
        role, verifier, version = map(
            quote_literal, (request.role, request.verifier, request.expected_version)
        )
        update = f"""BEGIN
            UPDATE pg_authid SET rolpassword = {verifier}
            WHERE rolname = {role} AND (xmin::text = {version} OR rolpassword = {verifier});
            IF NOT FOUND THEN RAISE 'role % has changed meanwhile: run the command again', {role};
            END IF; END"""
        async with self._server.borrow_session() as session:
            await session.commit_durably(
                f"DO {quote_literal(update)}", build_digest_statement(request.role)
            )
        self._notify_poolers()

    async def _check_listed_role(self, database: str, name: str, is_carried: bool) -> None:
        """A role that the tenant once had can be excluded, whatever has become of it."""
        server = self._server
        if not is_carried and await has_history(server, database, name):
            return
        role = next(iter(await read_roles(server, [name])), None)
        if role and not role.is_superuser and (role.can_log_in or not is_carried):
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
        if request.logins and copy.tenant in state.exports:
            raise RefusedError(f"tenant {copy.tenant} is moving: run the command again afterwards")
        database = self._names.get_name(copy)
        for name, is_carried in request.logins.items():
            await self._check_listed_role(database, name, is_carried)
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
