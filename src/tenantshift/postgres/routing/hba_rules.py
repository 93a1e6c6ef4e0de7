"""Evaluates a server's `pg_hba.conf` for a gateway's client, which the server never sees."""

import asyncio
import contextlib
import ipaddress
import re
import socket
from collections.abc import Collection, Sequence
from datetime import datetime
from typing import NamedTuple

import psutil

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import UnavailableError

NAME_LOOKUP_TIMEOUT_SECONDS = 1.0
MAX_CONTINUATION_COUNT = 100
"""Lines after a rule's first one in which its databases and roles are looked for."""

_PASSWORD_METHODS = ("trust", "password", "md5", "scram-sha-256")
_RULES_QUERY = """
SELECT type, database, user_name, address, netmask, auth_method, coalesce(options, '{}'),
    error IS NOT NULL, line_number,
    coalesce(to_jsonb(rule) ->> 'file_name', current_setting('hba_file'))
FROM pg_hba_file_rules rule
"""
_FIELD = re.compile(r'(?:"[^"]*"|,\s*|[^\s",])+')
_TOKEN = re.compile(r'(?:"[^"]*"|[^\s",])+')
_LOAD_QUERY = "SELECT now(), coalesce(inet_client_addr() = inet_server_addr(), true)"

IpAddress = ipaddress.IPv4Address | ipaddress.IPv6Address


class HbaRule(NamedTuple):
    """A row of `pg_hba_file_rules`. A quoted name, which is no keyword, starts with `"`."""

    connection_type: str
    databases: Sequence[str]
    roles: Sequence[str]
    address: str | None
    netmask: str | None
    method: str
    options: Sequence[str] = ()

    @property
    def needs_only_password(self) -> bool:
        has_certificate = any(option.startswith("clientcert") for option in self.options)
        return self.method in _PASSWORD_METHODS and not has_certificate


class HbaLogin(NamedTuple):
    database: str
    role: str
    groups: Collection[str]  # the role, and each role of which it is a member
    uses_tls: bool


def mark_quoted_names(rule: HbaRule, line: str) -> HbaRule:
    """Restore from the rule's `line` what the view omits: `"all"` is a name, unlike `all`."""

    def mark_names(names: Sequence[str], field: str) -> list[str]:
        tokens = _TOKEN.findall(field)
        quoted = {token[1:-1] for token in tokens if token.startswith('"')} - set(tokens)
        return [f'"{name}' if name in quoted and name[:1] != "/" else name for name in names]

    _, databases, roles, *_ = *_FIELD.findall(line), "", "", ""
    return rule._replace(
        databases=mark_names(rule.databases, databases), roles=mark_names(rule.roles, roles)
    )


def _matches_name(pattern: str, name: str) -> bool:
    if pattern.startswith("/"):
        try:
            return re.search(pattern[1:], name) is not None
        except re.error as error:
            raise UnavailableError(f"cannot evaluate {pattern=} of pg_hba.conf: {error}") from None
    return pattern in ("all", name, f'"{name}')


def _matches_database(pattern: str, login: HbaLogin) -> bool:
    match pattern:
        case "sameuser":
            return login.database == login.role
        case "samerole" | "samegroup":
            return login.database in login.groups
    return pattern != "replication" and _matches_name(pattern, login.database)


def _matches_role(pattern: str, login: HbaLogin) -> bool:
    if pattern.startswith("+"):
        return pattern[1:] in login.groups
    return _matches_name(pattern, login.role)


def _is_in_network(address: IpAddress, network: str, netmask: str | None) -> bool:
    base = ipaddress.ip_address(network.partition("%")[0])
    mask = int(ipaddress.ip_address(netmask)) if netmask else -1
    return base.version == address.version and not (int(base) ^ int(address)) & mask


def _is_on_interface(address: IpAddress, includes_network: bool) -> bool:
    return any(
        _is_in_network(address, item.address, item.netmask if includes_network else None)
        for items in psutil.net_if_addrs().values()
        for item in items
        if item.family in (socket.AF_INET, socket.AF_INET6)
    )


async def _matches_host_name(pattern: str, address: IpAddress) -> bool:
    """Like PostgreSQL, require that the address and its reverse name resolve to each other."""
    loop = asyncio.get_running_loop()
    with contextlib.suppress(socket.gaierror):
        async with asyncio.timeout(NAME_LOOKUP_TIMEOUT_SECONDS):
            name, _ = await loop.getnameinfo((str(address), 0), socket.NI_NAMEREQD)
            name, pattern = name.lower(), pattern.lower()
            if name == pattern or (pattern.startswith(".") and name.endswith(pattern)):
                results = await loop.getaddrinfo(name, None)
                return any(result[4][0] == str(address) for result in results)
    return False


async def _matches_address(rule: HbaRule, address: IpAddress, is_server_local: bool) -> bool:
    if rule.address in ("samehost", "samenet"):
        if not is_server_local:  # The server's interfaces are unknown, so this only refuses.
            return rule.method == "reject"
        return _is_on_interface(address, includes_network=rule.address == "samenet")
    if rule.address is None or rule.address == "all":
        return True
    if rule.netmask is None:
        return await _matches_host_name(rule.address, address)
    return _is_in_network(address, rule.address, rule.netmask)


async def find_rule(
    rules: Sequence[HbaRule], login: HbaLogin, address: str | None, is_server_local: bool
) -> HbaRule | None:
    """Return the first rule that applies. `address` is None for a Unix socket.

    `is_server_local` is whether this process runs on the server's machine.
    """
    host_types = ("host", "hostnogssenc", "hostssl" if login.uses_tls else "hostnossl")
    for rule in rules:
        if (
            rule.connection_type in (host_types if address else ("local",))
            and any(_matches_database(pattern, login) for pattern in rule.databases)
            and any(_matches_role(pattern, login) for pattern in rule.roles)
            and (
                address is None
                or await _matches_address(rule, ipaddress.ip_address(address), is_server_local)
            )
        ):
            return rule
    return None


def is_client_admitted(client_rule: HbaRule | None, gateway_rule: HbaRule | None) -> bool:
    """The gateway checks the client's password. The server checks only what its own rule needs."""
    if client_rule is None or client_rule.method == "reject":
        return False
    return client_rule is gateway_rule or client_rule.needs_only_password


class LoadedHbaRules:
    """Reads the file again only after a reload, and like the server ignores an invalid version."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._lock = asyncio.Lock()
        self._rules: list[HbaRule] = []
        self._read_at: datetime | None = None
        self._is_server_local = False

    async def find_rule(self, login: HbaLogin, address: str | None) -> HbaRule | None:
        return await find_rule(self._rules, login, address, self._is_server_local)

    async def refresh_rules(self, load_time: datetime | None = None) -> None:
        """Read the rules after a reload. `load_time` is a current `pg_conf_load_time()`.

        Call this periodically too, so that the file is read before its next edit.
        """
        if not self._server.capabilities.is_superuser:
            return
        if load_time is None:
            (load_time,) = await self._server.fetch_column("SELECT pg_conf_load_time()")
        async with self._lock:
            if self._read_at is None or load_time >= self._read_at:
                await self._read_rules()

    async def _read_rules(self) -> None:
        server = self._server
        ((now, self._is_server_local),) = await server.fetch_rows(_LOAD_QUERY)
        rules: list[HbaRule] = []
        lines: dict[str, list[str]] = {}  # by file
        for *fields, is_invalid, line_number, path in await server.fetch_rows(_RULES_QUERY):
            if is_invalid:  # Without an earlier version, only the rules before this one are known.
                rules = self._rules or rules
                break
            if path not in lines:
                (contents,) = await server.fetch_column("SELECT pg_read_binary_file(%s)", path)
                lines[path] = contents.decode(errors="replace").split("\n")
            line = "\n".join(lines[path][line_number - 1 : line_number + MAX_CONTINUATION_COUNT])
            rules.append(mark_quoted_names(HbaRule(*fields), line.replace("\\\n", "")))
        self._rules, self._read_at = rules, now
