"""Decides which logins can use a database's data, and whether another server would admit more.

See journal/design/connect-boundary.md.
"""

import functools
import hashlib
import shlex
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from msgspec import Struct

from tenantshift.protocol.password_hashes import compute_verifier, get_hash_parameters

PUBLIC = "public"
"""PostgreSQL reserves this role name."""
DATA_ROLES = frozenset(("pg_read_all_data", "pg_write_all_data"))
OBSERVER_ROLES = DATA_ROLES | {"pg_read_all_stats"}
"""Their members see the rows or the statements of every database of the server."""
LARGE_OBJECT_ROLE = "pg_lo_compat_privileges"
"""Stands for the setting `lo_compat_privileges`, with which a login can use all large objects."""
RESTRICTION_COMMAND = "`tenantshift tenant roles --all --restrict`"

_ROW_SECURITY_BYPASS = "BYPASSRLS"
_CAUSES = {
    PUBLIC: "PUBLIC",
    _ROW_SECURITY_BYPASS: _ROW_SECURITY_BYPASS,
    LARGE_OBJECT_ROLE: "lo_compat_privileges",
}


class RoleNode(Struct, frozen=True, array_like=True):
    """The part of a role's definition that decides its access."""

    can_log_in: bool
    memberships: dict[str, list[str]]  # those of ADMIN, INHERIT and SET that are true, by group
    verifier: str | None = None  # None also if the password has expired
    expiry_time: float = 0.0  # of the password
    attributes: list[str] = []  # those of BYPASSRLS, CREATEROLE and REPLICATION that it has
    is_unrestricted: bool = False  # SUPERUSER, or CREATEROLE before PostgreSQL 16


class Boundary(Struct, frozen=True):
    """The roles through which a login reaches the data of one database."""

    connectors: frozenset[str]  # They have CONNECT.
    grantors: frozenset[str]  # They can grant CONNECT, also from another database.
    grantees: frozenset[str]  # They own an object of the database, or have a privilege on one.
    tested_roles: frozenset[str] = frozenset()  # The database's code may test a membership.
    accepted_roles: frozenset[str] = frozenset()  # from `tenant roles --exclude`

    @property
    def data_roles(self) -> frozenset[str]:
        return (self.grantees | DATA_ROLES) - self.accepted_roles


class LoginRights(NamedTuple):
    inherited: set[str]  # the roles whose privileges apply when the login connects
    usable: set[str]  # also those that need SET ROLE
    attributes: set[str]  # its own, and BYPASSRLS if one of `usable` has it
    is_unrestricted: bool

    @property
    def can_read_all_data(self) -> bool:
        return "REPLICATION" in self.attributes or "pg_read_all_data" in self.usable

    def can_connect(self, boundary: Boundary) -> bool:
        return bool(self.inherited & boundary.connectors or self.usable & boundary.grantors)

    def collect_access(self, boundary: Boundary) -> set[str]:
        """Return the roles that decide which of the database's data the login can use."""
        if not (self.can_connect(boundary) and (access := self.usable & boundary.data_roles)):
            return set()
        tested = self.usable & boundary.tested_roles - boundary.accepted_roles
        return access | tested | (self.attributes & {_ROW_SECURITY_BYPASS})


class Reader(Struct, frozen=True, array_like=True):
    """A login that can use a database's data."""

    access: list[str]  # as from `collect_access`
    password_digest: bytes
    hash_parameters: str  # as from `get_hash_parameters`
    expiry_time: float
    is_unrestricted: bool  # It can give itself any access.

    def has_password(self, name: str, password: str) -> bool:
        verifier = compute_verifier(self.hash_parameters, name, password)
        return _hash_verifier(verifier) == self.password_digest


class RoleConflict(NamedTuple):
    problem: str
    fix: str


class RoleGraph:
    """Some roles of a server, with all of their direct and indirect members."""

    def __init__(self, nodes: Mapping[str, RoleNode]) -> None:
        self.nodes = nodes

    @functools.cached_property
    def _members(self) -> dict[str, list[str]]:
        members = defaultdict[str, list[str]](list)
        for name, node in self.nodes.items():
            for group in node.memberships:
                members[group].append(name)
        return members

    @functools.cached_property
    def _unrestricted_names(self) -> list[str]:
        return [name for name, node in self.nodes.items() if node.is_unrestricted]

    def list_logins(self, groups: Iterable[str]) -> list[str]:
        """Return the logins among `groups` and their members, whatever the memberships' options."""
        names = set(groups)
        if PUBLIC in names:
            names = set(self.nodes)
        pending = list(names)
        while pending:
            added = set(self._members.get(pending.pop(), ())) - names
            names |= added
            pending += added
        return sorted(name for name in names if name in self.nodes and self.nodes[name].can_log_in)

    def _collect_groups(self, names: set[str], option: str) -> set[str]:
        """Return `names`, and the groups that they reach through memberships with `option`."""
        reached, pending = set(names), list(names)
        while pending:
            node = self.nodes.get(pending.pop())
            for group, options in node.memberships.items() if node else ():
                if option in options and group not in reached:
                    reached.add(group)
                    pending.append(group)
        return reached

    def compute_rights(self, login: str) -> LoginRights:
        """A group that the login administers counts, because it can grant itself that group."""
        roots = {login, PUBLIC}
        while True:
            usable = self._collect_groups(self._collect_groups(roots, "SET"), "INHERIT")
            nodes = [self.nodes[name] for name in usable if name in self.nodes]
            memberships = (item for node in nodes for item in node.memberships.items())
            administered = {group for group, options in memberships if "ADMIN" in options}
            if administered <= roots:
                break
            roots |= administered
        bypass = {_ROW_SECURITY_BYPASS} & {item for node in nodes for item in node.attributes}
        return LoginRights(
            self._collect_groups(roots, "INHERIT"),
            usable,
            {*self.nodes[login].attributes, *bypass},
            any(node.is_unrestricted for node in nodes),
        )

    def collect_readers(self, boundary: Boundary) -> dict[str, Reader]:
        readers = {}
        for name in self.list_logins([*boundary.data_roles, *self._unrestricted_names]):
            rights, node = self.compute_rights(name), self.nodes[name]
            if (access := rights.collect_access(boundary)) or rights.is_unrestricted:
                readers[name] = Reader(
                    sorted(access),
                    _hash_verifier(node.verifier),
                    get_hash_parameters(node.verifier or ""),
                    node.expiry_time,
                    rights.is_unrestricted,
                )
        return readers

    def find_gain(
        self, boundary: Boundary, readers: Mapping[str, Reader], equal_passwords: Container[str]
    ) -> RoleConflict | None:
        """Return a login that would have more access here than `readers` have on the source.

        The logins in `equal_passwords` are known to have the same password on both servers.
        """
        for name in self.list_logins(boundary.data_roles):
            rights, reader = self.compute_rights(name), readers.get(name)
            if rights.is_unrestricted or name in boundary.accepted_roles:
                continue
            if not (access := rights.collect_access(boundary)):
                continue
            gained = access.difference(reader.access if reader else ())
            if reader is None or (gained and not reader.is_unrestricted):
                is_restrictable = not (reader or rights.usable & boundary.grantors)
                return describe_gain(name, min(gained), "the tenant", is_restrictable)
            if rights.can_read_all_data and not gained:
                continue  # Its password on this server already reads each database here.
            if conflict := _compare_passwords(name, self.nodes[name], reader, equal_passwords):
                return conflict
        return None


def _hash_verifier(verifier: str | None) -> bytes:
    """A reader can be another customer's role, whose verifier stays on its server."""
    return hashlib.sha256((verifier or "").encode()).digest()[:16]


def _compare_passwords(
    name: str, node: RoleNode, reader: Reader, equal_passwords: Container[str]
) -> RoleConflict | None:
    if node.verifier is None:
        return None
    subject = f'login "{name}" would read the tenant with'
    if node.expiry_time > reader.expiry_time:
        return RoleConflict(f"{subject} a later VALID UNTIL", "make them equal with ALTER ROLE")
    if name not in equal_passwords and _hash_verifier(node.verifier) != reader.password_digest:
        return RoleConflict(f"{subject} another password hash", describe_password_fix(name))
    return None


def describe_password_fix(name: str) -> str:
    role = shlex.quote(name)
    return (
        f"run `tenantshift role sync {role} --from SERVER`, which changes the password for all of "
        f"the role's clients, or `tenantshift role password {role}` if only the salts differ"
    )


def describe_gain(login: str, role: str, subject: str, is_restrictable: bool) -> RoleConflict:
    """`role` gives `login` access to `subject`. `is_restrictable`: a loss of CONNECT ends that."""
    cause = _CAUSES.get(role, f'role "{role}"')
    problem = f'login "{login}" would gain access to {subject} through {cause}'
    acceptance = f"accept that with `tenantshift tenant roles --all --exclude {shlex.quote(login)}`"
    if is_restrictable and role not in (*DATA_ROLES, LARGE_OBJECT_ROLE):
        return RoleConflict(problem, f"run {RESTRICTION_COMMAND}, or {acceptance}")
    fix = "give the login the same memberships, attributes and settings on both servers"
    return RoleConflict(problem, f"{fix}, or {acceptance}")
