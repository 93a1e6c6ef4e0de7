"""The files in a PgBouncer's data directory. Only its supervisor writes them."""

import os
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenantshift.pgbouncer.instance.route_table import RoleSet, RouteTable
from tenantshift.protocol.postgres import (
    OWNER_ROLE,
    START_TIME_EXPRESSION,
    SUPERUSER_ROLE,
    DatabaseLocation,
    format_password_key,
)
from tenantshift.runtime.stored_json import decode_stored_json

MAIN_FILE_NAME = "pgbouncer.ini"
DATABASES_FILE_NAME = "databases.ini"
USERS_FILE_NAME = "users.txt"
ROUTES_FILE_NAME = "routes.json"
UNKNOWN_TIMELINE = -1
"""No lease is ever granted for it, so the route is unusable until an agent reports it again."""

_UNUSABLE_VERIFIER = f"SCRAM-SHA-256$4096:{'A' * 22}==${'A' * 43}=:{'A' * 43}="
"""No password has these zero keys. PgBouncer would give an omitted role an empty password."""
# It needs no privilege on pg_database, and does not depend on the database's search_path.
_DATABASE_CHECK = (
    "SELECT pg_catalog.int4div(1,pg_catalog.oideq(objid,'{}')::int) FROM pg_catalog."
    "pg_get_object_address('database',ARRAY[pg_catalog.current_database()],'{{}}');"
)


def _quote_text(text: str, quote: str) -> str:
    return quote + text.replace(quote, 2 * quote) + quote


def _format_login_check(location: DatabaseLocation) -> str:
    """End a new connection to another database of the same name, or to a primary that has
    restarted: as a standby, before its lease has expired, or as a primary that no agent has
    compared with its standbys yet.
    """
    checks = ""
    if location.start_time:
        checks += f"SELECT 1/({START_TIME_EXPRESSION}={location.start_time})::int;"
    if location.database_oid:
        checks += _DATABASE_CHECK.format(location.database_oid)
    statements = f"SET exit_on_error=on;BEGIN READ WRITE;{checks}COMMIT;RESET exit_on_error"
    return "connect_query=" + _quote_text(statements, "'")


def format_database(location: DatabaseLocation, options: Mapping[str, str]) -> str:
    host, database = (_quote_text(text, "'") for text in (location.host, location.database))
    values = {"host": host, "port": location.port, "dbname": database, **options}
    login_check = _format_login_check(location)
    return " ".join([*(f"{name}={value}" for name, value in values.items()), login_check])


def format_databases(entries: Mapping[str, str]) -> str:
    """Sorted entries load faster."""
    return "[databases]\n" + "".join(f"{name} = {entries[name]}\n" for name in sorted(entries))


def is_verifier_used(role: str, verifier: str) -> bool:
    """Otherwise PgBouncer needs the role's password."""
    return verifier.startswith("SCRAM-") and role != OWNER_ROLE


def format_users(verifiers: Mapping[str, str], passwords: Mapping[str, str]) -> str:
    """A password never replaces a SCRAM hash: PgBouncer would keep using that hash's keys."""
    hashes = {role: value for role, value in verifiers.items() if is_verifier_used(role, value)}
    secrets = {**dict.fromkeys(verifiers, _UNUSABLE_VERIFIER), **passwords, **hashes}
    entries = [
        " ".join(_quote_text(text, '"') for text in (role, secret))
        for role, secret in sorted(secrets.items())
        if role != SUPERUSER_ROLE and not role.startswith(format_password_key(""))
    ]
    return "".join(f"{entry}\n" for entry in entries if entry.isprintable())


def write_derived_file(path: Path, contents: str) -> None:
    """Replace `path` atomically, without a sync: every start writes it again."""
    temporary_path = path.with_name(f".{path.name}")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        os.fchown(file.fileno(), path.parent.stat().st_uid, -1)
        file.write(contents)
    temporary_path.replace(path)


def read_route_table(directory: Path) -> RouteTable:
    """Release 0.1 stored the locations and hashes in a comment of the databases file."""
    path = directory / ROUTES_FILE_NAME
    if path.exists():
        return decode_stored_json(path.read_bytes(), RouteTable, path)
    path = directory / DATABASES_FILE_NAME
    comment = path.read_bytes().partition(b"\n")[0] if path.exists() else b""
    if not comment.startswith(b";"):
        return RouteTable()
    table = decode_stored_json(comment[1:], RouteTable, path)
    for tenant, location in table.locations.items():
        table.locations[tenant] = replace(location, timeline=UNKNOWN_TIMELINE)
        table.servers[tenant] = ""
    table.role_sets = [RoleSet("", (0, 0), set(table.locations), table.verifiers, set())]
    return table


def encode_route_table(table: RouteTable) -> str:
    return msgspec.json.encode(table, order="sorted").decode()
