"""Finds the tables whose statistics have changed while their copy was staged."""

from tenantshift.postgres.sql.session import SqlSession

# A parent's statistics travel with those of its children.
_QUERY = """
WITH RECURSIVE analyzed(oid) AS (
    SELECT coalesce(indrelid, starelid) FROM pg_statistic s
    LEFT JOIN pg_index ON indexrelid = starelid
    WHERE starelid >= 16384 AND age(s.xmin) <= (SELECT age(%s::xid))
    UNION SELECT inhrelid FROM analyzed JOIN pg_inherits ON inhparent = oid)
TABLE analyzed
"""


async def find_analyzed_tables(session: SqlSession, xid: str) -> set[int]:
    """Return the OIDs of at least the tables that transaction `xid` or a later one has analyzed."""
    if not session.is_superuser:  # The target's autovacuum counts the changed rows.
        return set()
    return {oid for (oid,) in await session.fetch_rows(_QUERY, xid)}
