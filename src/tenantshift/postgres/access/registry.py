"""Changes a server's roles as tenants arrive and leave.

A role is changed only while no other database uses it, and never if it has server-wide rights.
One that its last database has left is set to NOLOGIN rather than dropped, which can be undone.
After a move it also loses its password, because only the tenant's server learns of a new one.
"""

import asyncio
import itertools
from collections.abc import Callable, Mapping

import structlog

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access import departures
from tenantshift.postgres.access.absent_roles import AbsentRoles, choose_definition
from tenantshift.postgres.access.access_check import AccessCheck
from tenantshift.postgres.access.grantors import restore_grantors
from tenantshift.postgres.access.logins import delete_orphaned_logins, record_logins, store_logins
from tenantshift.postgres.access.role_changes import RoleChanges
from tenantshift.postgres.access.vacant_roles import VacantRoles, find_vacant_roles
from tenantshift.postgres.schema import roles as role_sql
from tenantshift.postgres.schema.role_uses import find_using_databases
from tenantshift.postgres.schema.roles import DatabaseRoles
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol.errors import (
    InvalidRequestError,
    MoveWaitingError,
    RefusedError,
    UnavailableError,
)
from tenantshift.protocol.postgres import (
    OWNER_ROLE,
    SUPERUSER_ROLE,
    DatabaseRole,
    RoleKind,
    format_password_key,
)
from tenantshift.protocol.types import CopyId

_TRACKED_ROLES_QUERY = """
SELECT rolname FROM tenantshift.roles JOIN pg_roles ON oid = role_oid
WHERE NOT is_disabled AND rolcanlogin AND coalesce(rolname = ANY(%s::name[]), true)
"""
_FORGET_STATEMENT = """
DELETE FROM tenantshift.roles WHERE NOT EXISTS (
    SELECT FROM pg_roles WHERE oid = role_oid AND rolcanlogin <> is_disabled)
"""
_OWNER_QUERY = "SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = %s"
_DROP_HISTORY_STATEMENT = """
DROP TABLE IF EXISTS tenantshift.role_history, tenantshift.owner_members,
    tenantshift.public_logins, tenantshift.password_changes
"""
CLEANUP_INTERVAL_SECONDS = 60.0
CLEANUP_RETRY_SECONDS = 3.0
MAX_CONCURRENT_PLANS = 4

logger = structlog.get_logger()


class RoleRegistry:
    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        names: DatabaseNames,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self.absent_roles = AbsentRoles(server, ledger, names, get_passwords)
        self.access_check = AccessCheck(server, ledger, names, get_passwords)
        self._server = server
        self._ledger = ledger
        self._names = names
        self._lock = asyncio.Lock()
        self._reserved_names: dict[CopyId, set[str]] = {}  # while the database is being built
        self._next_cleanup_time = 0.0
        self._failure: str | None = None  # of the latest role that could not be disabled

    async def create_tables(self) -> None:
        await self._server.execute(_DROP_HISTORY_STATEMENT, *departures.DEPARTURE_TABLES)

    async def run_maintenance(self) -> None:
        """The cleanup covers a deletion that a crash interrupted, and an operator's changes."""
        await record_logins(self._server)
        if (now := asyncio.get_running_loop().time()) >= self._next_cleanup_time:
            self._next_cleanup_time = now + CLEANUP_INTERVAL_SECONDS
            await delete_orphaned_logins(self._server)
            async with self._lock:
                await self._server.execute(_FORGET_STATEMENT)
                await departures.delete_orphaned_departures(self._server)
            self._failure = None
            await self.disable_unused_roles(None)
        if self._failure:  # This puts it in `status`.
            raise UnavailableError(self._failure)

    async def _alter_roles(self, *statements: str) -> None:
        await self._server.execute(role_sql.SET_LOCK_TIMEOUT, *statements)

    async def provide_roles(self, copy: CopyId, required: DatabaseRoles) -> None:
        """Create the roles that the source's database has got since `import_roles`."""

        async def create_roles() -> None:
            missing, grants = await role_sql.plan_role_changes(
                self._server, required.roles, required.foreign_groups
            )
            if missing or grants:
                changes = RoleChanges(required, set(missing), grants, VacantRoles())
                await self.access_check.check_import(copy, changes)
                await role_sql.provide_roles(self._server, required.roles, required.foreign_groups)

        try:
            await self.access_check.run_role_change(copy, self._lock, create_roles)
        except MoveWaitingError as error:  # No step of the copy can be repeated.
            raise RefusedError(f"a role changed during the move, and {error}") from None

    async def provide_owner(self, copy: CopyId, name: str) -> None:
        """Define the role `name` if it is missing, has left, or was only referenced here."""
        is_internal = name.startswith(
            (role_sql.INTERNAL_ROLE_PREFIX, "pg_", format_password_key(""))
        )
        if is_internal or name == SUPERUSER_ROLE:
            raise InvalidRequestError(f"owner={name} is a reserved role name: use another")
        async with self._lock:
            self._reserved_names[copy] = {name}
            await departures.forget_deletion(self._server, copy.tenant)
            existing = await role_sql.read_roles(self._server, [name])
            departed = await self.absent_roles.find_departed_roles(existing)
            offer = self.absent_roles.take_offer(copy, [*departed.keys() - {OWNER_ROLE}])
            if existing and not departed:
                await self._enable_roles([name])
                return
            role = await self.absent_roles.define_owner(name, offer, is_missing=not existing)
            if existing:
                await self._restore_roles({name: role})
            else:
                await role_sql.provide_roles(self._server, [role])

    async def _restore_roles(self, roles: dict[str, DatabaseRole]) -> None:
        """A departed role is not disabled yet if a retired copy still uses it."""
        await self._replace_disabled_roles(roles)
        for actual in await role_sql.read_roles(self._server, list(roles)):
            role = roles[actual.name]
            await self._alter_roles(
                *role_sql.build_password_statements(role, actual),
                *[f"ALTER ROLE {quote_identifier(role.name)} NOLOGIN"] * (not role.can_log_in),
                departures.build_confirmation_statement([role.name]),
            )

    async def enable_database_roles(self, copy: CopyId, database: str) -> None:
        """An adopted database may use a role that an earlier tenant has left.

        One that restores a deleted tenant also gets the logins that no catalog records.
        """
        server, tenant = self._server, copy.tenant
        if not await self.absent_roles.may_have_departed_roles():
            return
        required = await role_sql.read_database_roles(server, database)
        async with self._lock:
            await self._restore_database_roles(copy, database, required.privileged_names)
            logins = await departures.list_deleted_logins(server, tenant, database)
            await store_logins(server, database, dict.fromkeys(logins, True))
            await self._enable_roles([*required.privileged_names, *logins])
            await departures.forget_deletion(server, tenant)

    async def _restore_database_roles(self, copy: CopyId, database: str, names: list[str]) -> None:
        """A role gets no password if a membership that it has here was revoked after it left."""
        existing = await role_sql.read_roles_by_name(self._server, names)
        departed = await self.absent_roles.find_departed_roles(list(existing.values()))
        offer = self.absent_roles.take_offer(copy, list(departed))
        if not (departed and offer):
            return
        owners, roles = await self._server.fetch_column(_OWNER_QUERY, database), {}
        for name in departed:
            role, groups = choose_definition(offer.reports[name]), set(existing[name].memberships)
            if name in owners:
                roles[name] = await self.absent_roles.define_owner(name, offer, is_missing=False)
            elif role and groups.issubset(role.memberships):
                roles[name] = role
        await self._restore_roles(roles)

    async def _enable_roles(self, names: list[str]) -> None:
        if disabled := await role_sql.list_disabled_roles(self._server, names):
            superseded = await departures.list_superseded_roles(self._server, disabled)
            await self._alter_roles(
                *(s for name in superseded for s in departures.build_erasure_statements(name)),
                *(f"ALTER ROLE {quote_identifier(name)} LOGIN" for name in disabled),
                role_sql.build_tracking_statement(disabled),
            )

    async def import_roles(self, copy: CopyId, required: DatabaseRoles) -> None:
        """Give the roles of `copy` the definitions and passwords that they have on its source."""

        async def define_roles() -> None:
            roles = {role.name: role for role in required.roles if role.kind is RoleKind.TENANT}
            reserved_names = self._reserved_names.setdefault(copy, set())
            new_names = list(roles.keys() - reserved_names)
            reserved_names.update(roles)
            try:
                await self._import_definitions(copy, required, roles)
            except MoveWaitingError:  # No role has changed yet.
                reserved_names.difference_update(new_names)
                raise
            except RefusedError:
                # The rollback must not mark this server's hashes superseded, or its groups shared.
                for actual in await role_sql.read_roles(self._server, new_names):
                    is_group = not (actual.can_log_in or actual.verifier)
                    if is_group or actual.verifier != roles[actual.name].verifier:
                        reserved_names.discard(actual.name)
                raise

        await self.access_check.run_role_change(copy, self._lock, define_roles)

    async def _import_definitions(
        self, copy: CopyId, required: DatabaseRoles, roles: dict[str, DatabaseRole]
    ) -> None:
        changes = await self._plan_import(copy, required)
        await self.access_check.check_import(copy, changes)
        if revocations := changes.vacant.revocations:
            await self._alter_roles(*itertools.chain(*revocations.values()))
            logger.info("memberships_revoked", copy=str(copy), memberships=list(revocations))
        public_roles = {r.name: r for r in required.roles if r.kind is RoleKind.PUBLIC}
        await self._replace_disabled_roles(roles | public_roles)
        created_names = await role_sql.provide_roles(
            self._server, required.roles, required.foreign_groups, changes.vacant.names
        )
        await restore_grantors(self._server, required.roles, created_names)
        await self._replace_passwords(copy, roles)
        await self._server.execute(departures.build_confirmation_statement(roles))

    async def _replace_disabled_roles(self, roles: dict[str, DatabaseRole]) -> None:
        if not (names := await role_sql.list_replaceable_roles(self._server, [*roles.values()])):
            return
        for actual in await role_sql.read_roles(self._server, names):
            role, name = roles[actual.name], quote_identifier(actual.name)
            if not (role.server_rights or actual.server_rights):
                await self._alter_roles(
                    role_sql.build_untracking_statement(role.name),
                    f"ALTER ROLE {name} INHERIT NOCREATEDB CONNECTION LIMIT -1",
                    f"ALTER ROLE {name} RESET ALL",
                    *role_sql.build_role_statements(role, actual),
                    role_sql.build_tracking_statement([role.name] * (role.kind is RoleKind.TENANT)),
                )

    async def _replace_passwords(self, copy: CopyId, roles: dict[str, DatabaseRole]) -> None:
        for role in await self._find_outdated_passwords(copy, roles):
            await self._alter_roles(*role_sql.build_password_statements(roles[role.name], role))
            logger.info("password_replaced", copy=str(copy), role=role.name)

    async def _find_outdated_passwords(
        self, copy: CopyId | None, roles: dict[str, DatabaseRole]
    ) -> list[DatabaseRole]:
        """Return this server's roles that must get the password hashes of `roles`.

        A role in use keeps its hash, and is refused unless the stored password matches both.
        """
        names = [name for name, role in roles.items() if role.needs_equal_password]
        existing = await role_sql.read_roles(self._server, names) if names else []
        outdated = [role for role in existing if not role.has_password_of(roles[role.name])]
        if not outdated:
            return []
        databases = await self._find_password_users(copy, [role.name for role in outdated])
        replaced = []
        for actual in outdated:
            role = roles[actual.name]
            conflict = role.find_password_conflict(actual, databases.get(actual.name))
            if conflict is None:
                replaced.append(actual)
            elif not self.access_check.has_same_password(role, actual):
                role_sql.refuse_conflict(conflict)
        return replaced

    async def _plan_import(self, copy: CopyId | None, required: DatabaseRoles) -> RoleChanges:
        """Refuse the roles that differ on this server. `copy` is None for a dry run."""
        server, roles = self._server, {role.name: role for role in required.roles}
        role_sql.refuse_conflict(required.source_conflict, "source")
        await role_sql.refuse_other_public_grants(server, required)
        idle_databases = [
            self._names.get_name(other)
            for other, entry in self._ledger.state.copies.items()
            if other == copy or (entry.move and entry.move.source_copy == other)
        ]
        reserved = [names for other, names in self._get_reservations().items() if other != copy]
        vacant = await find_vacant_roles(server, required, idle_databases, set().union(*reserved))
        missing, grants = await role_sql.plan_role_changes(
            server, required.roles, required.foreign_groups, vacant.names, vacant.revocations
        )
        replaceable = [r for r in required.roles if r.kind in (RoleKind.TENANT, RoleKind.PUBLIC)]
        names = {*missing, *await role_sql.list_replaceable_roles(server, replaceable)}
        names.update(role.name for role in await self._find_outdated_passwords(copy, roles))
        return RoleChanges(required, names, grants, vacant)

    async def check_arrivals(self, arrivals: list[DatabaseRoles]) -> list[RefusedError | None]:
        """Return what `import_roles` would raise for each of `arrivals`, and change nothing."""

        async def plan_import(required: DatabaseRoles) -> RoleChanges | RefusedError:
            try:
                return await self._plan_import(None, required)
            except SqlError:
                raise
            except RefusedError as error:
                return error

        plans = await map_concurrently(plan_import, arrivals, MAX_CONCURRENT_PLANS)
        accepted = [plan for plan in plans if isinstance(plan, RoleChanges)]
        errors = iter(await self.access_check.check_arrivals(accepted))
        return [next(errors) if isinstance(plan, RoleChanges) else plan for plan in plans]

    async def _find_password_users(self, copy: CopyId | None, names: list[str]) -> dict[str, str]:
        """A retired copy has no clients. An import from the same source has the same passwords."""
        copies = self._ledger.state.copies
        own_move = copies[copy].move if copy and copy in copies else None
        ignored = {
            other
            for other, entry in copies.items()
            if entry.move
            and (
                entry.move.source_copy == other
                or (own_move and entry.move.source.name == own_move.source.name)
            )
        }
        reserved = {
            name: self._names.get_name(other)
            for other, reserved_names in self._get_reservations().items()
            if other not in ignored
            for name in reserved_names
        }
        ignored_databases = [self._names.get_name(other) for other in ignored]
        return reserved | await find_using_databases(self._server, names, ignored_databases)

    def _get_reservations(self) -> dict[CopyId, set[str]]:
        copies = self._ledger.state.copies
        self._reserved_names = {
            copy: names
            for copy, names in self._reserved_names.items()
            if copy in copies and copies[copy].reservation is not None
        }
        return self._reserved_names

    async def release_roles(self, copy: CopyId, was_active: bool) -> list[str]:
        """Call this before dropping the database, and `disable_unused_roles` with the result after.

        Of an import's roles, only those that an agent has created or enabled are disabled.
        """
        server, database = self._server, self._names.get_name(copy)
        required = await role_sql.read_database_roles(server, database)
        if was_active:
            await server.execute(role_sql.build_tracking_statement(required.privileged_names))
        reserved_names = self._reserved_names.pop(copy, set())
        names = {role.name for role in required.roles if role.kind is RoleKind.TENANT}
        entry = self._ledger.state.copies.get(copy)
        if entry and entry.move:
            await departures.record_move(server, copy.tenant, names | reserved_names)
        elif was_active:
            await departures.record_deletion(server, copy.tenant, database, names)
        return [*reserved_names, *(role.name for role in required.roles)]

    async def disable_unused_roles(self, names: list[str] | None) -> None:
        """None selects all roles that tenants have used here.

        A role that another transaction has locked is left to `run_maintenance`.
        """
        server = self._server
        async with self._lock:
            unused = set(await server.fetch_column(_TRACKED_ROLES_QUERY, names))
            unused = unused.difference([OWNER_ROLE], *self._get_reservations().values())
            if unused:
                unused -= (await find_using_databases(server, unused)).keys()
            roles = await role_sql.read_roles(server, list(unused)) if unused else []
            changes = {
                role.name: role_sql.build_disabling_statements(role.name)
                for role in roles
                if not role.server_rights
            }
            disabled = [*changes, *await role_sql.list_disabled_roles(server, names)]
            for name in await departures.list_superseded_roles(server, disabled):
                changes.setdefault(name, []).extend(departures.build_erasure_statements(name))
            for name, statements in changes.items():
                await self._try_disabling(name, statements)

    async def _try_disabling(self, name: str, statements: list[str]) -> None:
        try:
            await self._alter_roles(*statements)
            logger.info("role_disabled", role=name)
        except SqlError as error:
            self._failure = f'cannot disable role "{name}": {error}'
            retry_time = asyncio.get_running_loop().time() + CLEANUP_RETRY_SECONDS
            self._next_cleanup_time = min(self._next_cleanup_time, retry_time)
