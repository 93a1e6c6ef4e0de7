"""What PostgreSQL agents share with routers, gateways and orchestrators."""

from collections.abc import Iterable
from enum import StrEnum
from typing import Literal, NamedTuple
from urllib.parse import quote

from msgspec import Struct

from tenantshift.protocol.access import RoleConflict, RoleNode, describe_password_fix
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.types import CopyId, Footprint, Redirect

OWNER_ROLE = "tenant_owner"
"""Owns the databases that `tenant create` and `tenant seed` make."""
SUPERUSER_ROLE = "postgres"
"""Of the servers that `up` starts."""
LEASE_ROLE = "tenantshift_sidecar"
"""A role without privileges, with which a gateway renews its lease while no agent answers."""
AGENT_COUNT = 2
CUTOVER_LOCK_KEY = 0x74656E616E747368
"""An advisory lock. A cutover waits for the transactions that hold it in shared mode."""
ROUTER_LOCK_KEY = CUTOVER_LOCK_KEY + 1
"""An advisory lock that identifies routers' sessions, which hold it in shared mode."""
CONFIRM_PRIMARY = (
    "SELECT pg_catalog.set_config('synchronous_commit', 'on', true), "
    "pg_catalog.set_config('client_min_messages', 'warning', true), "
    "pg_catalog.pg_logical_emit_message(true, 'tenantshift', '') "
    "WHERE pg_catalog.current_setting('synchronous_standby_names') OPERATOR(pg_catalog.<>) ''"
)
"""Makes its transaction's commit wait for the synchronous standbys, even if it writes no row.

A promoted standby commits only once they follow it, and then the old primary waits forever.
"""
GENERATIONS_PER_TIMELINE = 10**6
"""A ledger's generation has a multiple of this for its timeline and its incarnation."""
PRIMARY_LEASE_SECONDS = 4
"""How long a gateway can use a confirmation. After a promotion, agents wait this long."""
START_TIME_EXPRESSION = (
    "(SELECT (extract(epoch FROM stats_reset) OPERATOR(pg_catalog.*) 1000000)::pg_catalog.int8 "
    "FROM pg_catalog.pg_stat_get_recovery_prefetch())"
)
"""When the server last initialized its shared memory, in microseconds. Any role can read it.

Unlike `pg_postmaster_start_time()`, it also changes in the recovery that follows a backend's crash.
A reset of these statistics counts as a restart.
"""
LSN_SEQUENCE = 'public."tenantshift.lsn"'
"""Numbers the data API's writes. No table name of that API contains a dot."""
LSN_CLOCK = "(extract(epoch FROM statement_timestamp()) * 1000000)::int8"

EMPTY_DATABASE = Footprint(305, 8 << 20)
ROW_TABLE = Footprint(5, 64 << 10)
"""A data API table: its heap, primary key, TOAST heap, TOAST index and free space map."""


def count_seed_tables(file_count: int) -> int:
    """Return how many tables give a database about `file_count` files."""
    table_file_count = file_count - EMPTY_DATABASE.file_count
    return max(min(file_count, 1), table_file_count // ROW_TABLE.file_count)


def estimate_seeded_footprint(file_count: int, size_bytes: int) -> Footprint:
    table_count = count_seed_tables(file_count)
    return EMPTY_DATABASE + Footprint(
        table_count * ROW_TABLE.file_count, table_count * ROW_TABLE.size_bytes + size_bytes * 4 // 3
    )


def format_password_key(server: str) -> str:
    """Return the key in `Credentials.passwords` for the agents of an existing server."""
    return f"server:{server}"


def format_connection_url(role: str, addresses: Iterable[str], database: str) -> str:
    return f"postgresql://{quote(role, safe='')}@{','.join(addresses)}/{database}"


class PrimaryAddress(Struct, frozen=True, array_like=True):
    host: str
    port: int
    generation: int  # of the agent that reported it; a promotion raises it


class GetPrimaryAddress(ServerRequest[PrimaryAddress], frozen=True):
    allows_data_token = True


class DatabaseLocation(Struct, frozen=True, array_like=True):
    """Where clients connect to one copy."""

    host: str
    port: int
    database: str
    epoch: int
    generation: int  # as in `PrimaryAddress`
    types_epoch: int = 0
    """The latest epoch that changed type OIDs. Clients may have cached the old ones."""
    major_version: int = 0
    timeline: int = 0
    """A gateway needs a lease for this timeline. 0: the server has no standby."""
    start_time: int = 0
    """Unless 0, a gateway opens no connection after `START_TIME_EXPRESSION` has changed."""
    database_oid: int = 0
    """Unless 0, a gateway uses no other database that gets the name `database`."""


class OwnedLocation(Struct, frozen=True, tag=True):
    location: DatabaseLocation
    owner: str


class LocateDatabase(ServerRequest[OwnedLocation | Redirect], frozen=True):
    """Waits during a cutover. `token` activates a prepared copy."""

    allows_data_token = True

    copy: CopyId
    token: bytes = b""


class CreateRowTable(ServerRequest[None], frozen=True):
    """Create a table of the data API, if its files fit the budget."""

    allows_data_token = True

    copy: CopyId
    table: str


class DatabaseDirectory(Struct, frozen=True):
    locations: dict[str, DatabaseLocation]  # of the active copies, by tenant


class GetDatabaseDirectory(ServerRequest[DatabaseDirectory], frozen=True):
    pass


class DatabaseOrigin(Struct, frozen=True):
    """The source of a tenant's first move. Each later copy stores it."""

    server: str
    identity: str  # as in `UnmanagedDatabase`
    epoch: int


class ConnectionDetails(Struct, frozen=True):
    owner: str
    pool_mode: str
    origin: DatabaseOrigin | None = None
    tenant_id: str = ""  # as in `CopyEntry`


class GetConnectionDetails(ServerRequest[dict[str, ConnectionDetails]], frozen=True):
    """The reply is by tenant, and includes retired copies."""

    copies: list[CopyId]


class GetReleaseName(ServerRequest[str], frozen=True):
    """The name that `tenant release` would give the database. Refused if it is in use."""

    copy: CopyId


class UnmanagedDatabase(Struct, frozen=True):
    name: str
    footprint: Footprint
    identity: str = ""  # SYSTEM_IDENTIFIER/OID


class ListUnmanagedDatabases(ServerRequest[list[UnmanagedDatabase]], frozen=True):
    pass


class Finding(Struct, frozen=True):
    """A result of `doctor`. An error prevents some moves."""

    severity: Literal["error", "warning"]
    problem: str
    fix: str


class RoleKind(StrEnum):
    """What a move requires of a role on the target."""

    TENANT = "tenant"  # It is created there, or is equal.
    SERVER = "server"  # It reads, monitors or provisions all databases, and does so there too.
    ADMINISTRATOR = "administrator"  # It only manages the tenant's roles, and may be absent.
    PUBLIC = "public"  # It could log in and use PUBLIC's privileges. It is created if missing.
    REFERENCED = "referenced"  # It is only named, or a group. If missing, it gets no login there.

    @property
    def is_created(self) -> bool:
        return self in (RoleKind.TENANT, RoleKind.PUBLIC, RoleKind.REFERENCED)


class MembershipGrant(NamedTuple):
    """A row of `pg_auth_members`. From PostgreSQL 16, a membership has one for each grantor."""

    group: str
    grantor: str  # empty for the bootstrap superuser, as which every superuser grants and revokes
    options: list[str]  # those of ADMIN, INHERIT and SET that are true


class DatabaseRole(Struct, frozen=True):
    name: str
    attributes: str  # as in CREATE ROLE
    verifier: str | None
    memberships: list[tuple[str, str]]  # the granted role, and the options as in GRANT ... WITH
    settings: list[str]
    parameter_grants: list[str] = []  # GRANT ... ON PARAMETER statements
    security_labels: dict[str, str] = {}  # by provider
    comment: str | None = None
    valid_until: str = "infinity"  # of the password
    server_rights: list[str] = []  # its own and those of its groups; they reach other databases
    grants: list[MembershipGrant] = []  # of `memberships`
    kind: RoleKind = RoleKind.TENANT

    @property
    def is_superuser(self) -> bool:
        return self.attributes.startswith("SUPERUSER")

    @property
    def can_log_in(self) -> bool:
        return "LOGIN" in self.attributes.split()

    @property
    def needs_equal_password(self) -> bool:
        """The gateways know `OWNER_ROLE`'s password. Standbys depend on a replication role's."""
        is_exempt = self.name == OWNER_ROLE or {"SUPERUSER", "REPLICATION"} & {
            *self.attributes.split()
        }
        return self.kind is RoleKind.TENANT and not is_exempt

    def has_password_of(self, other: "DatabaseRole") -> bool:
        return (self.verifier, self.valid_until) == (other.verifier, other.valid_until)

    def find_conflict(self, other: "DatabaseRole | None") -> RoleConflict | None:
        """Return why a database that uses this role cannot move to the server of `other`.

        `other` is None if that server lacks the role. Passwords are not compared.
        """
        subject = f'role "{self.name}"'
        if self.kind is RoleKind.ADMINISTRATOR or (other is None and not self.server_rights):
            return None
        if other is None:
            return RoleConflict(
                f"{subject} is missing, and a move never grants its server-wide rights "
                f"({', '.join(self.server_rights)})",
                "create it with those rights, or revoke them",
            )
        is_indirect = self.kind in (RoleKind.PUBLIC, RoleKind.REFERENCED)
        if is_indirect or (self.is_superuser and other.is_superuser):
            return None
        if self.can_log_in and not other.can_log_in:
            return RoleConflict(f"{subject} is NOLOGIN", "give it LOGIN with ALTER ROLE")
        if not other.is_superuser and (rights := {*self.server_rights} - {*other.server_rights}):
            return RoleConflict(f"{subject} lacks {', '.join(sorted(rights))}", "grant that")
        return self._compare_definitions(other) if self.kind is RoleKind.TENANT else None

    def _compare_definitions(self, other: "DatabaseRole") -> RoleConflict | None:
        subject = f'role "{self.name}"'
        fix = "make them equal with ALTER ROLE"
        if self.attributes != other.attributes:
            return RoleConflict(
                f"{subject} is {other.attributes} instead of {self.attributes}", fix
            )
        if self.settings != other.settings:  # A value can be a secret.
            changed = set(self.settings) ^ set(other.settings) or self.settings
            names = sorted({setting.partition("=")[0] for setting in changed})
            return RoleConflict(f"{subject} has other values for the settings {names}", fix)
        for grant in self.parameter_grants:
            if grant not in other.parameter_grants:
                return RoleConflict(f"{subject} lacks a privilege", f"run {grant}")
        for grant in other.parameter_grants:
            if grant not in self.parameter_grants:
                return RoleConflict(f"{subject} has an additional privilege", f"revoke {grant}")
        if rights := {*other.server_rights} - {*self.server_rights}:
            return RoleConflict(
                f"{subject} would gain {', '.join(sorted(rights))}", "revoke the group with that"
            )
        if self.security_labels != other.security_labels:
            return RoleConflict(
                f"{subject} has the labels {other.security_labels}, not {self.security_labels}",
                "make them equal with SECURITY LABEL",
            )
        return None

    def find_password_conflict(
        self, other: "DatabaseRole", database: str | None
    ) -> RoleConflict | None:
        """Return why a move can neither keep nor replace the password of `other`.

        `database` is another one that uses `other`, if there is any.
        """
        if not self.needs_equal_password or self.has_password_of(other):
            return None
        if database is None and not other.server_rights:
            return None
        cause = f'database "{database}" uses it' if database else "it has server-wide rights"
        if self.verifier == other.verifier:
            return RoleConflict(
                f'role "{self.name}" is VALID UNTIL {other.valid_until} instead of '
                f"{self.valid_until}, and {cause}",
                "make them equal with ALTER ROLE",
            )
        return RoleConflict(
            f'role "{self.name}" has another password hash, and {cause}',
            describe_password_fix(self.name),
        )


class ServerFacts(Struct, frozen=True):
    """What `doctor` compares between servers."""

    findings: list[Finding]
    roles: list[DatabaseRole]  # without those that an agent has disabled
    required_roles: dict[str, DatabaseRole]  # what moves from this server carry, by name
    role_databases: dict[str, str]  # a database that uses the role, by role
    role_graph: dict[str, RoleNode]  # without the memberships that a move would replace
    stored_password_roles: set[str]  # Their hashes match the passwords that the agent stores.
    features: list[str]  # such as "extension citext 1.6"
    session_defaults: dict[str, str]  # server-wide settings that change what queries return
    collation_versions: dict[str, str]  # by library, such as "ICU"


class ConfirmStandbys(ServerRequest[None], frozen=True):
    """Source to target, before a cutover. `MoveWaitingError` if the target lacks a standby."""

    source_standby_count: int | None = None  # that stream from the source


class GetServerFacts(ServerRequest[ServerFacts], frozen=True):
    pass


class GetRoleVerifier(ServerRequest[str], frozen=True):
    role: str


class UpdateTenantRoles(ServerRequest[dict[str, str]], frozen=True):
    """The reply has the `RoleKind` of each role that a move of `copy` requires."""

    copy: CopyId
    logins: dict[str, bool]  # by role: list it, or exclude it
    restricts_connect: bool = False


class SetRoleVerifier(ServerRequest[None], frozen=True):
    """Replace a role's password hash. Refused if the role has changed since `GetRoleVersion`."""

    role: str
    verifier: str
    expected_version: str
