"""Gives the planner statistics for the system catalogs that a restore has filled."""

from tenantshift.postgres.sql.session import SqlSession

MIN_ANALYZED_PAGE_COUNT = 4

_PLAIN_TYPES = """ARRAY['oid', 'int2', 'bool', '"char"']::regtype[]"""
# Not the names or bodies: another tenant can get a patched copy of this database, and read them.
# A copy also gets other owners.
_STATEMENTS_QUERY = f"""
SELECT format('ANALYZE %s (%s)', c.oid::regclass, string_agg(quote_ident(attname), ', '))
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
WHERE c.oid < 12000 AND relkind = 'r' AND NOT relisshared AND relname <> 'pg_statistic'
    AND atttypid = ANY({_PLAIN_TYPES}) AND attname !~ 'owner$'
    AND pg_relation_size(c.oid) / current_setting('block_size')::int
        > greatest(2 * relpages, {MIN_ANALYZED_PAGE_COUNT})
GROUP BY c.oid
"""
# The rows of `initdb` are older than the database's frozen transaction ID.
_DELETE_TEXT_STATISTICS = f"""
DELETE FROM pg_statistic s USING pg_attribute, pg_database
WHERE starelid < 12000 AND (attrelid, attnum) = (starelid, staattnum)
    AND atttypid <> ALL({_PLAIN_TYPES})
    AND datname = current_database() AND age(s.xmin) < age(datfrozenxid)
"""


async def prepare_template_statistics(session: SqlSession) -> None:
    """Delete the names that autovacuum has sampled, and give it no reason to visit again."""
    await session.execute(_DELETE_TEXT_STATISTICS, "SELECT pg_stat_reset()")


async def analyze_grown_catalogs(session: SqlSession) -> None:
    """Autovacuum never would, because a new database's activity counters are zero."""
    if rows := await session.fetch_rows(_STATEMENTS_QUERY):
        await session.execute(*(statement for (statement,) in rows))
