"""Creates the databases and tables behind the data API."""

import contextlib

from tenantshift.handoff.seeding import generate_seed_rows, list_seed_tables
from tenantshift.postgres.schema.confinement import SUPPRESS_EVENT_TRIGGERS
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import COPY_CHUNK_BYTES, SqlSession
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import LSN_CLOCK, LSN_SEQUENCE, OWNER_ROLE, count_seed_tables
from tenantshift.protocol.types import InitialCopySpec

_UNSUPPRESSED_TRIGGERS_QUERY = """
SELECT evtname FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
    JOIN pg_roles r ON r.oid = proowner
WHERE evtenabled IN ('A', CASE WHEN %s THEN 'R' ELSE 'O' END::"char")
    AND starts_with(evtevent, 'ddl_command') AND NOT rolsuper
    AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
"""
# The sequence may replace a dropped one, and a session that has written does not advance it again.
_ADVANCE_NEW_SEQUENCE = f"""
SELECT setval(oid, {LSN_CLOCK}) FROM pg_class
WHERE oid = '{LSN_SEQUENCE}'::regclass AND xmin = pg_current_xact_id()::xid
    AND has_sequence_privilege('{LSN_SEQUENCE}', 'UPDATE')
"""


async def is_row_table_complete(session: SqlSession, table: str) -> bool:
    """A table that was created through SQL may lack the sequence."""
    query = "SELECT (to_regclass(%s), to_regclass(%s)) IS NOT NULL"
    return bool(await session.fetch_value(query, f"public.{quote_identifier(table)}", LSN_SEQUENCE))


async def create_row_table(session: SqlSession, table: str) -> None:
    """The database's owner owns the table. Seeded rows have LSN 0."""
    for (trigger,) in await session.fetch_rows(_UNSUPPRESSED_TRIGGERS_QUERY, session.is_superuser):
        if not session.is_superuser:
            raise RefusedError(
                f'creating table {table} would run event trigger "{trigger}" as the agent: '
                "create the table with SQL"
            )
        raise RefusedError(
            f'creating table {table} would run event trigger "{trigger}" as a superuser: '
            "enable it without ALWAYS or REPLICA"
        )
    await session.execute(
        *[SUPPRESS_EVENT_TRIGGERS] * session.is_superuser,
        "SELECT set_config('role', pg_get_userbyid(datdba), true) FROM pg_database "
        "WHERE datname = current_database()",
        f"CREATE SEQUENCE IF NOT EXISTS {LSN_SEQUENCE}",
        _ADVANCE_NEW_SEQUENCE,
        f"CREATE TABLE IF NOT EXISTS public.{quote_identifier(table)} ("
        f"key bytea CONSTRAINT {quote_identifier(f'{table}.key')} PRIMARY KEY, "
        "value bytea NOT NULL, lsn bigint NOT NULL)",
    )


async def create_seeded_database(
    server: PostgresServer, database: str, spec: InitialCopySpec
) -> None:
    name, template = quote_identifier(database), quote_identifier(spec.template or "template0")
    options = f"TEMPLATE {template} OWNER {quote_identifier(spec.owner or OWNER_ROLE)}"
    await server.execute(f"CREATE DATABASE {name} {options}")
    if spec.owner:
        await server.execute(f"REVOKE ALL ON DATABASE {name} FROM PUBLIC")
    table_count = count_seed_tables(spec.seed_file_count)
    if not table_count:
        return
    with contextlib.closing(await server.open_session(database)) as session:
        for table, size_bytes in list_seed_tables(table_count, spec.seed_size_bytes):
            await create_row_table(session, table)
            await _insert_seed_rows(session, spec.copy.tenant, table, size_bytes)


async def _insert_seed_rows(session: SqlSession, tenant: str, table: str, size_bytes: int) -> None:
    statement, data = f"COPY public.{quote_identifier(table)} FROM STDIN", b""
    for key, value in generate_seed_rows(tenant, table, size_bytes):
        data += f"\\\\x{key.encode().hex()}\t\\\\x{value.hex()}\t0\n".encode()
        if len(data) >= COPY_CHUNK_BYTES:
            await session.copy_in(statement, data)
            data = b""
    if data:
        await session.copy_in(statement, data)
