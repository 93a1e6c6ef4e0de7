"""The files in a PgBouncer's data directory. Only its supervisor writes them."""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenantshift.pgbouncer.instance.route_table import RoleSet, RouteTable
from tenantshift.protocol.poolers import format_release_setting
from tenantshift.protocol.postgres import START_TIME_EXPRESSION, DatabaseLocation
from tenantshift.runtime.stored_json import decode_stored_json

MAIN_FILE_NAME = "pgbouncer.ini"
DATABASES_FILE_NAME = "databases.ini"
USERS_FILE_NAME = "users.txt"
HBA_FILE_NAME = "hba.conf"
ROUTES_FILE_NAME = "routes.json"
UNKNOWN_TIMELINE = -1
"""No lease is ever granted for it, so the route is unusable until an agent reports it again."""
RESERVED_GROWTH_BYTES = 64 << 10

# PgBouncer cannot send a `connect_query` of more than 506 bytes.
_LOGIN_CHECK = (
    "SET exit_on_error=on;BEGIN READ WRITE;SET LOCAL search_path=pg_catalog,pg_temp;"
    "SELECT 1/({})::int;COMMIT;RESET exit_on_error"
)
# It needs no privilege on pg_database.
_DATABASE_OID = "(pg_get_object_address('database',ARRAY[current_database()],'{}')).objid"


def quote_text(text: str, quote: str) -> str:
    return quote + text.replace(quote, 2 * quote) + quote


def _format_login_check(tenant: str, location: DatabaseLocation) -> str:
    """End a new connection to another database of the same name, to a released one, or to a primary
    that has restarted: as a standby, before its lease has expired, or as a primary that no agent
    has compared with its standbys yet.
    """
    conditions = [f"current_setting('{format_release_setting(tenant)}',true) IS NULL"]
    if location.start_time:
        conditions.append(f"{START_TIME_EXPRESSION}={location.start_time}")
    if location.database_oid:
        conditions.append(f"{_DATABASE_OID}='{location.database_oid}'")
    return "connect_query=" + quote_text(_LOGIN_CHECK.format(" AND ".join(conditions)), "'")


def format_database(tenant: str, location: DatabaseLocation, options: Mapping[str, str]) -> str:
    host, database = (quote_text(text, "'") for text in (location.host, location.database))
    values = {"host": host, "port": location.port, "dbname": database, **options}
    login_check = _format_login_check(tenant, location)
    return " ".join([*(f"{name}={value}" for name, value in values.items()), login_check])


def format_databases(entries: Mapping[str, str]) -> str:
    """Sorted entries load faster."""
    return "[databases]\n" + "".join(f"{name} = {entries[name]}\n" for name in sorted(entries))


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}")


def _open_temporary_file(path: Path) -> int:
    return os.open(_get_temporary_path(path), os.O_WRONLY | os.O_CREAT, 0o600)


def reserve_space(path: Path) -> None:
    """Allocate the blocks for the next `write_derived_file`, which then works on a full disk."""
    with open(_open_temporary_file(path), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, path.stat().st_size + RESERVED_GROWTH_BYTES)


def write_derived_file(path: Path, contents: str) -> None:
    """Replace `path` atomically, without a sync: every start writes it again."""
    with open(_open_temporary_file(path), "wb") as file:
        os.fchown(file.fileno(), path.parent.stat().st_uid, -1)
        file.write(contents.encode())
        file.truncate()
    _get_temporary_path(path).replace(path)
    with contextlib.suppress(OSError):
        reserve_space(path)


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
