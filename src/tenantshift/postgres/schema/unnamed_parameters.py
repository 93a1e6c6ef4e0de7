"""PostgreSQL prints an unnamed parameter in an SQL body as `""`, if another one has a name."""

import re

from tenantshift.postgres.schema.script import IDENTIFIER, OPAQUE_TOKEN, Address, DumpEntry
from tenantshift.postgres.sql.session import SqlSession

# The result has the positions of the unnamed input parameters that each body uses.
_FUNCTIONS = """
SELECT p.tableoid, p.oid, array_agg(position) AS positions FROM pg_proc p, LATERAL (
    SELECT name, row_number() OVER (ORDER BY number)
    FROM unnest(proargnames, proargmodes) WITH ORDINALITY parameters(name, mode, number)
    WHERE coalesce(mode IN ('i', 'b', 'v'), true)) inputs(name, position)
WHERE p.oid >= 16384 AND prosqlbody IS NOT NULL AND name = ''
    AND strpos(prosqlbody::text, concat(':paramkind 0 :paramid ', position, ' ')) > 0
GROUP BY 1, 2
"""
AMBIGUOUS_PARAMETERS_QUERY = f"""
SELECT format('pg_dump confuses the unnamed parameters of function %s', oid::regprocedure),
    'give them names'
FROM ({_FUNCTIONS}) functions WHERE cardinality(positions) > 1
"""
_REFERENCE = re.compile(
    rb'(?:%s\.)?(?P<empty>"")(?!")|%s|' % (IDENTIFIER, IDENTIFIER)
    + OPAQUE_TOKEN.replace(rb"\1", rb"\2"),
    re.DOTALL,
)


async def read_unnamed_parameters(session: SqlSession) -> dict[Address, int]:
    """Return the position of each function's only such parameter."""
    rows = await session.fetch_rows(_FUNCTIONS)
    return {(catalog, oid): positions[0] for catalog, oid, positions in rows}


def number_parameter(entry: DumpEntry, positions: dict[Address, int]) -> DumpEntry:
    if not (position := positions.get(entry.address)):
        return entry
    text = _REFERENCE.sub(lambda m: b"$%d" % position if m["empty"] else m[0], entry.text)
    return entry._replace(text=text)
