"""Evaluates a server's `pg_hba.conf` for a TCP connection, as PostgreSQL would."""

import ipaddress
import re
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec import Struct

from tenantshift.postgres.server import PostgresServer
from tenantshift.protocol.postgres import DatabaseRole

# PgBouncer uses TLS toward a server that offers it, and never GSSAPI encryption.
_RULES_QUERY = """
SELECT database, user_name, address, netmask, auth_method FROM pg_hba_file_rules
WHERE error IS NULL AND type IN ('host', 'hostnogssenc',
    CASE WHEN current_setting('ssl')::bool THEN 'hostssl' ELSE 'hostnossl' END)
"""
_GROUPS_QUERY = """
SELECT r.rolname, ARRAY(
    SELECT g.rolname FROM pg_authid g
    WHERE g.rolname = ANY(%s::name[]) AND pg_has_role(r.oid, g.oid, 'MEMBER'))
FROM pg_authid r WHERE r.rolname = ANY(%s::name[])
"""
_UNUSABLE_METHODS = ("reject", "ident", "gss", "sspi", "oauth")


class Login(Struct, frozen=True, array_like=True, order=True):
    role: str
    address: str  # of a PgBouncer


class HbaRule(NamedTuple):
    databases: list[str]
    roles: list[str]
    address: str
    netmask: str | None
    method: str

    def match_names(self, database: str, role: str, groups: Collection[str]) -> bool:
        """`groups` are the roles of which `role` is a member, and itself."""
        keywords = {"all": True, "sameuser": database == role, "replication": False}
        keywords |= dict.fromkeys(("samerole", "samegroup"), database in groups)
        return any(
            keywords.get(item, _match_name(item, database)) for item in self.databases
        ) and any(
            item == "all" or (item[1:] in groups if item[:1] == "+" else _match_name(item, role))
            for item in self.roles
        )

    def match_address(self, address: str) -> bool | None:
        """Return None if only the server's resolver or its interfaces could tell."""
        if self.address == "all":
            return True
        try:
            client = ipaddress.ip_address(address)
        except ValueError:
            return None
        if self.netmask is None:
            is_local = self.address in ("samehost", "samenet", "localhost")
            return (is_local or None) if client.is_loopback else None
        network, mask = ipaddress.ip_address(self.address), ipaddress.ip_address(self.netmask)
        return network.version == client.version and not (int(network) ^ int(client)) & int(mask)

    def accepts_verifier(self, verifier: str | None) -> bool:
        if self.method == "scram-sha-256":
            return (verifier or "").startswith("SCRAM-")
        if self.method in ("md5", "password"):
            return verifier is not None
        return self.method not in _UNUSABLE_METHODS


def _match_name(pattern: str, name: str) -> bool:
    if not pattern.startswith("/"):
        return pattern == name
    for posix_class, characters in (
        ("alnum", "a-zA-Z0-9"),
        ("alpha", "a-zA-Z"),
        ("digit", "0-9"),
        ("lower", "a-z"),
        ("upper", "A-Z"),
    ):
        pattern = pattern.replace(f"[:{posix_class}:]", characters)
    try:
        return re.search(pattern[1:], name) is not None
    except re.error:
        return True


def is_admitted(
    rules: Iterable[HbaRule],
    database: str,
    role: DatabaseRole,
    groups: Collection[str],
    address: str,
) -> bool:
    """The first matching rule decides. A rule that only may match can admit, but not reject."""
    for rule in rules:
        if rule.match_names(database, role.name, groups):
            is_match, is_accepted = (
                rule.match_address(address),
                rule.accepts_verifier(role.verifier),
            )
            if is_match or (is_match is None and is_accepted):
                return is_accepted
    return False


async def select_admitted_logins(
    server: PostgresServer, database: str, logins: list[Login], roles: Mapping[str, DatabaseRole]
) -> list[Login]:
    """Return those of `logins` with which PgBouncer could open `database`."""
    if not logins:
        return []
    rules = [HbaRule(*row) for row in await server.fetch_rows(_RULES_QUERY)]
    group_names = [item[1:] for rule in rules for item in rule.roles if item[:1] == "+"]
    groups: dict[str, list[str]] = {}
    if group_names or any({"samerole", "samegroup"} & {*rule.databases} for rule in rules):
        groups = dict(await server.fetch_rows(_GROUPS_QUERY, [database, *group_names], list(roles)))
    return [
        login
        for login in logins
        if is_admitted(
            rules, database, roles[login.role], groups.get(login.role, ()), login.address
        )
    ]
