"""Finds the definition of a new tenant's role that is missing here, or has left with a tenant.

A move refuses to change a password, so the role needs the very hash that it has on other servers.
"""

import asyncio
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access import departures
from tenantshift.postgres.schema import roles as role_sql
from tenantshift.postgres.schema.role_uses import find_using_databases
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.password_hashes import derive_verifier, is_hash_of_password
from tenantshift.protocol.postgres import LEASE_ROLE, OWNER_ROLE, DatabaseRole, RoleKind
from tenantshift.protocol.role_lookup import ListAbsentRoles, OfferRoles, ReportRoles, RoleReport
from tenantshift.protocol.types import CopyId, CopyRole

_GROUPS_QUERY = """
SELECT DISTINCT pg_get_userbyid(roleid) FROM pg_auth_members JOIN pg_roles m ON m.oid = member
WHERE rolname = ANY(%s::name[])
"""


def choose_definition(reports: list[RoleReport]) -> DatabaseRole | None:
    """Return the role as its departed tenants have it, unless their servers disagree.

    A deleted tenant's server misses later changes, so it must agree with every other one.
    """
    active = [report.role for report in reports if report.user == "tenant"]
    related = active or [report.role for report in reports if report.user == "deleted_tenant"]
    compared = active or [report.role for report in reports]
    logins = {(role.verifier, role.valid_until, role.can_log_in) for role in compared}
    return related[0] if related and len(logins) == 1 and not related[0].server_rights else None


def _describe_absence(name: str, is_missing: bool, unreachable_servers: list[str]) -> str:
    alternative = "or store its password with `tenantshift role password`"
    if is_missing:
        return f'the server has no role "{name}": create it there, {alternative}'
    if unreachable_servers:
        alternative = f"or repeat the command once {', '.join(sorted(unreachable_servers))} answers"
    return (
        f'the password of role "{name}" has left the server with its last tenant: once that move '
        f"has ended, run ALTER ROLE {quote_identifier(name)} LOGIN PASSWORD there, and "
        f"`tenantshift role sync` if other servers use the role, {alternative}"
    )


class AbsentRoles:
    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        names: DatabaseNames,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self._server = server
        self._ledger = ledger
        self._names = names
        self._get_passwords = get_passwords
        self._offers: dict[CopyId, OfferRoles] = {}

    def _list_retired_tenants(self) -> dict[str, str]:
        """Return the tenant of each retired copy, by its database."""
        return {
            self._names.get_name(copy): copy.tenant
            for copy, entry in self._ledger.state.copies.items()
            if entry.move and entry.move.source_copy == copy
        }

    async def may_have_departed_roles(self) -> bool:
        """A server that no tenant has left adopts its databases without reading their roles."""
        return bool(self._list_retired_tenants()) or await departures.has_departures(self._server)

    async def find_departed_roles(self, roles: list[DatabaseRole]) -> dict[str, list[str]]:
        """Return those of `roles` whose password is erased or superseded, with their tenants."""
        server = self._server
        if not (names := [role.name for role in roles]):
            return {}
        disabled = set(await role_sql.list_disabled_roles(server, names))
        superseded = set(await departures.list_superseded_roles(server, names))
        retired = self._list_retired_tenants()
        databases = await find_using_databases(server, names) if retired else {}
        used = await find_using_databases(server, names, retired) if retired or superseded else {}
        departed: dict[str, list[str]] = {}
        for role in roles:
            name, tenant = role.name, retired.get(databases.get(role.name, ""))
            if name in disabled:
                is_departed = name in superseded or not role.verifier
            else:
                is_kept = role.server_rights or name == OWNER_ROLE or name in used
                is_departed = bool(role.verifier and not is_kept and (name in superseded or tenant))
            if is_departed:
                departed[name] = [tenant] if tenant else []
        earlier = await departures.read_departed_tenants(server, list(departed))
        return {name: tenants + earlier.get(name, []) for name, tenants in departed.items()}

    async def list_absent_roles(self, request: ListAbsentRoles) -> dict[str, list[str]]:
        owners = list({spec.owner for spec in request.specs if spec.owner} - {OWNER_ROLE})
        roles = await role_sql.read_roles_by_name(self._server, owners)
        databases = [spec.adopted_database for spec in request.specs if spec.adopted_database]
        for database in databases if await self.may_have_departed_roles() else ():
            required = await role_sql.read_database_roles(self._server, database)
            roles |= {role.name: role for role in required.roles}
        missing: dict[str, list[str]] = {name: [] for name in owners if name not in roles}
        return missing | await self.find_departed_roles(list(roles.values()))

    async def report_roles(self, request: ReportRoles) -> list[RoleReport]:
        server, reports = self._server, []
        names = list(request.tenants)
        names += await server.fetch_column(_GROUPS_QUERY, names)  # to read the memberships
        roles = [r for r in await role_sql.read_roles(server, names) if r.name in request.tenants]
        departed = await self.find_departed_roles(roles)
        used = await find_using_databases(server, request.tenants)
        for role in roles:
            name, tenants = role.name, request.tenants[role.name]
            if name in departed:
                continue
            if await self._is_role_of_tenant(name, set(tenants)):
                reports.append(RoleReport(role, "tenant"))
            elif await departures.has_deleted_login(server, name, tenants):
                if await role_sql.list_disabled_roles(server, [name]):
                    role = replace(role, attributes=role.attributes.replace("NOLOGIN", "LOGIN"))
                reports.append(RoleReport(role, "deleted_tenant"))
            elif name in used:
                reports.append(RoleReport(role, "other_database"))
        return reports

    async def _is_role_of_tenant(self, name: str, tenants: set[str]) -> bool:
        for copy, entry in list(self._ledger.state.copies.items()):
            if copy.tenant in tenants and entry.role in (CopyRole.ACTIVE, CopyRole.PREPARED):
                database = self._names.get_name(copy)
                for role in (await role_sql.read_database_roles(self._server, database)).roles:
                    if (role.name, role.kind) == (name, RoleKind.TENANT):
                        return True
        return False

    async def store_offer(self, offer: OfferRoles) -> None:
        for copy in offer.copies:
            if self._ledger.state.get_role(copy) in (None, CopyRole.CREATING):
                self._offers[copy] = offer

    def take_offer(self, copy: CopyId, departed_names: list[str]) -> OfferRoles | None:
        """The error makes the orchestrator repeat its lookup, as after a failover of the agent."""
        offer = self._offers.pop(copy, None)
        for name in departed_names:
            if not (offer and name in offer.reports):
                raise UnavailableError(f'no orchestrator has looked up role "{name}" yet')
        return offer

    async def define_owner(
        self, name: str, offer: OfferRoles | None, is_missing: bool
    ) -> DatabaseRole:
        """A stored password is the last choice, because `ALTER ROLE` does not update it."""
        reports = offer.reports.get(name, []) if offer else []
        if role := choose_definition(reports):
            return replace(role, memberships=[])
        unreachable_servers = offer.unreachable_servers if offer and not is_missing else []
        if unreachable_servers or (password := self._get_passwords().get(name)) is None:
            raise RefusedError(_describe_absence(name, is_missing, unreachable_servers))
        known = sorted({r.role.verifier for r in reports if r.role.verifier})
        verifier = await self._choose_verifier(name, password, known)
        return DatabaseRole(name, "LOGIN", verifier, [], [])

    async def _choose_verifier(self, name: str, password: str, known_verifiers: list[str]) -> str:
        for verifier in known_verifiers:
            if await asyncio.to_thread(is_hash_of_password, verifier, name, password):
                return verifier
        if salt_key := self._get_passwords().get(LEASE_ROLE):
            return derive_verifier(name, password, salt_key)
        async with self._server.borrow_session() as session:
            return session.compute_verifier(name, password)
