"""Creates a table's unique indexes and exclusion constraints in the source's order.

A write checks them in the order of their OIDs, and reports the first violation. pg_dump sorts them
by name.
"""

from tenantshift.postgres.schema.script import Address, DumpEntry
from tenantshift.postgres.sql.session import SqlSession

_ORDERS_QUERY = """
SELECT array_agg(coalesce(c.tableoid, 'pg_class'::regclass::oid) ORDER BY indexrelid),
    array_agg(coalesce(c.oid, indexrelid) ORDER BY indexrelid)
FROM pg_index LEFT JOIN pg_constraint c ON conindid = indexrelid AND contype IN ('p', 'u', 'x')
WHERE indexrelid >= 16384 AND (indisunique OR indisexclusion)
GROUP BY indrelid HAVING count(*) > 1
"""


async def read_index_orders(session: SqlSession) -> list[list[Address]]:
    rows = await session.fetch_rows(_ORDERS_QUERY)
    return [list(zip(catalogs, oids, strict=True)) for catalogs, oids in rows]


def order_indexes(entries: list[DumpEntry], orders: list[list[Address]]) -> list[DumpEntry]:
    """A table's entries go to the first of their positions, before every entry that needs one."""
    positions = {entry.address: position for position, entry in enumerate(entries)}
    keys: dict[int, tuple[int, int]] = {}
    for order in orders:
        group = [positions[address] for address in order if address in positions]
        keys |= {position: (min(group), rank) for rank, position in enumerate(group)}
    ordered = sorted((*keys.get(index, (index, 0)), entry) for index, entry in enumerate(entries))
    return [entry._replace(position=rank) if rank else entry for _, rank, entry in ordered]
