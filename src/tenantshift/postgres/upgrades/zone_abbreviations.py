"""Compares how two servers read the abbreviations of a database's own time zones."""

import contextlib
from collections.abc import Collection

from tenantshift.postgres.schema.differences import Difference
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError

ZoneOffsets = dict[str, dict[str, int]]
"""The offset in seconds that input has, by time zone and abbreviation."""

_OFFSETS_QUERY = """
SELECT abbreviation, extract(epoch FROM
    timezone('UTC', instant) - timezone('UTC', concat(timezone('UTC', instant), ' ', abbreviation)
        ::timestamptz))::int
FROM unnest('{2025-01-15 12:00+00, 2025-07-15 12:00+00}'::timestamptz[]) instant,
    to_char(instant, 'TZ') abbreviation
WHERE abbreviation IN (SELECT abbrev FROM pg_timezone_abbrevs)
"""


async def read_zone_offsets(server: PostgresServer, zones: Collection[str]) -> ZoneOffsets:
    """Omit a zone that the server lacks, which `check_environment` reports."""
    offsets: ZoneOffsets = {}
    with contextlib.closing(await server.open_session(server.maintenance_database)) as session:
        for zone in zones:
            with contextlib.suppress(SqlError):
                await session.execute(
                    f"SELECT set_config('TimeZone', {quote_literal(zone)}, false)"
                )
                offsets[zone] = dict(await session.fetch_rows(_OFFSETS_QUERY))
    return offsets


async def find_zone_differences(target: PostgresServer, source: ZoneOffsets) -> list[Difference]:
    return [
        Difference(
            f"zone:{zone}",
            f"in time zone {zone}, the target reads {abbreviation} in a timestamp as the offset "
            f"{offset / 3600:+g} h instead of {source[zone][abbreviation] / 3600:+g} h",
            "use another time zone",
            "no client sends that abbreviation",
        )
        for zone, offsets in (await read_zone_offsets(target, source) if source else {}).items()
        for abbreviation, offset in offsets.items()
        if source[zone].get(abbreviation, offset) != offset
    ]
