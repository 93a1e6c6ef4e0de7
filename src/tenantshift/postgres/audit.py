"""Compares a server's real databases and replication slots with its ledger."""

import contextlib

from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.databases import DatabaseNames, parse_database_name
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.transfer.change_stream import SLOT_PREFIX
from tenantshift.protocol.types import CopyId, CopyRole

_DATABASES_QUERY = """
SELECT datname, NOT datallowconn AND datname IN (
    SELECT name FROM tenantshift.databases WHERE is_frozen) FROM pg_database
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
    query = (
        "SELECT datname FROM pg_database "
        "WHERE datname IN ('template1', 'postgres', current_database()) AND datallowconn"
    )
    for database in await server.fetch_column(query):
        with contextlib.closing(await server.open_session(database)) as session:
            if table := await session.fetch_value(_USER_TABLE_QUERY):
                found.append(f"{database} (table {table})")
    return found
