"""Adds a tenant's own rows of PostGIS's `spatial_ref_sys` to the script of its schema.

The input functions of `geography` and of its type modifier look the SRID up in that table. The
first round replaces these rows.
"""

from tenantshift.postgres.schema.script import Address
from tenantshift.postgres.sql.binary_copy import fetch_fields, read_chunks
from tenantshift.postgres.sql.session import SqlSession

# Only the extension's script can set `extcondition`, which excludes the rows that it inserts.
_TABLE_QUERY = """
SELECT e.tableoid, e.oid,
    concat('"', replace(nspname, '"', '""'), '"."spatial_ref_sys"'), condition
FROM pg_extension e, unnest(extconfig, extcondition) config(table_oid, condition), pg_class c
JOIN pg_namespace n ON n.oid = relnamespace
WHERE extname = 'postgis' AND c.oid = table_oid AND relname = 'spatial_ref_sys'
"""
_COLUMNS = "srid, auth_srid, auth_name, srtext, proj4text"


def _format_integer(field: bytes) -> str:
    return str(int.from_bytes(field, signed=True)) if field else "NULL"


def _format_text(field: bytes) -> str:
    value = f"pg_catalog.decode('{field.hex()}', 'hex')"
    return f"pg_catalog.convert_from({value}, pg_catalog.pg_client_encoding())" if field else "NULL"


async def _read_own_rows(session: SqlSession, table: str, condition: str) -> list[str]:
    """A COPY without a query is not planned, so it evaluates no code of the table's owner."""
    copy = "COPY {} ({}) TO STDOUT (FORMAT binary)"
    srids = [_format_integer(f) for (f,) in await fetch_fields(session, copy.format(table, "srid"))]
    query = f"SELECT srid::text FROM unnest('{{{','.join(srids)}}}'::int[]) srid {condition}"
    if not (own_srids := {srid for (srid,) in await session.fetch_rows(query)}):
        return []
    return [
        ", ".join([*map(_format_integer, row[:2]), *map(_format_text, row[2:])])
        async for chunk in read_chunks(session, copy.format(table, _COLUMNS))
        for row in chunk.parse_rows()
        if _format_integer(row[0]) in own_srids
    ]


async def build_reference_system_scripts(session: SqlSession) -> dict[Address, bytes]:
    """Return the script that follows the extension's entry. `session` has the dump's snapshot."""
    scripts = {}
    for catalog, oid, table, condition in await session.fetch_rows(_TABLE_QUERY):
        await session.execute("SAVEPOINT reference_systems")  # The rollback releases the lock.
        rows = await _read_own_rows(session, table, condition)
        await session.execute("ROLLBACK TO reference_systems", "RELEASE reference_systems")
        scripts[catalog, oid] = "".join(
            f"\nINSERT INTO {table} ({_COLUMNS}) VALUES ({row}) ON CONFLICT DO NOTHING;"
            for row in sorted(rows)
        ).encode(session.info.encoding)
    return scripts
