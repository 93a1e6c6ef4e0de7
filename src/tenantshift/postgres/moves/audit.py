"""Compares a server's real databases and replication slots with its ledger."""

import contextlib
from collections.abc import Awaitable, Callable

from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.lifecycle.orphan_directories import DATA_DIRECTORIES
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.names import DatabaseNames, parse_database_name
from tenantshift.postgres.transfer.change_stream import SLOT_PREFIX
from tenantshift.protocol.types import CopyId, CopyRole

_DATABASES_QUERY = """
SELECT datname, NOT datallowconn AND datname IN (
    SELECT name FROM tenantshift.databases WHERE is_frozen) FROM pg_database
"""
# No session can enter a closed database, but only a user's relation has a file number this high.
_BUILT_IN_QUERY = f"""
SELECT datname, datallowconn, NOT datallowconn AND EXISTS (
    SELECT FROM {DATA_DIRECTORIES}, pg_ls_dir(parent || '/' || d.oid, true, false) name
    WHERE substring(name FROM '^[0-9]+')::bigint >= 16384)
FROM pg_database d WHERE datname IN ('template1', 'postgres', current_database())
"""
# Without files, a closed database cannot be shown to be empty.
_RESTRICTED_BUILT_IN_QUERY = """
SELECT datname, datallowconn, NOT datallowconn FROM pg_database
WHERE datname IN ('template1', 'postgres')
"""
_USER_TABLE_QUERY = """
SELECT oid::regclass::text FROM pg_class c
WHERE relkind = 'r' AND relpersistence <> 't' AND oid >= 16384
    AND relnamespace::regnamespace::text <> 'tenantshift' AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')
LIMIT 1
"""


async def scan_server(
    server: PostgresServer, state: LedgerState, names: DatabaseNames
) -> tuple[list[CopyId], list[str]]:
    """Return the copies that have a database, and descriptions of what a move has leaked."""
    managed = names.get_copies_by_name()
    exporting = {names.get_name(export.move.source_copy) for export in state.exports.values()}
    copies, problems = [], []
    for name, is_frozen in await server.fetch_rows(_DATABASES_QUERY):
        if copy := managed.get(name):
            copies.append(copy)
            if state.get_role(copy) is CopyRole.ACTIVE and is_frozen and name not in exporting:
                problems.append(f'the active database "{name}" does not allow connections')
        elif (orphan := parse_database_name(name)) and orphan.tenant in state.epoch_floors:
            copies += [orphan] if state.is_fenced(orphan) else []
    query = "SELECT slot_name, database FROM pg_replication_slots WHERE starts_with(slot_name, %s)"
    for slot, database in await server.fetch_rows(query, SLOT_PREFIX):
        if database not in exporting:
            problems.append(f"replication slot {slot} belongs to no move")
    return copies, problems


async def list_unmanaged_data(server: PostgresServer, names: DatabaseNames) -> list[str]:
    """Return the unmanaged databases, and the built-in ones in which a user has created tables."""
    found = await names.list_unmanaged_databases()
    return found + await list_built_in_data(
        server, server.open_session, server.capabilities.is_superuser
    )


async def list_built_in_data(
    maintenance: PostgresServer | SqlSession,
    open_session: Callable[[str], Awaitable[SqlSession]],
    is_superuser: bool,
) -> list[str]:
    found, query = [], _BUILT_IN_QUERY if is_superuser else _RESTRICTED_BUILT_IN_QUERY
    for database, is_open, has_user_files in await maintenance.fetch_rows(query):
        if has_user_files:
            found.append(f"{database} (may have tables, and has ALLOW_CONNECTIONS false)")
        elif is_open:
            with contextlib.closing(await open_session(database)) as session:
                if table := await session.fetch_value(_USER_TABLE_QUERY):
                    found.append(f"{database} (table {table})")
    return found
