"""Keeps autovacuum from visiting an import's tables only because the import wrote to them.

A minute after a move, it would analyze every table and rewrite the catalogs. That is not paced, and
its transactions count as the tenant's load. See journal/design/postgres-rebuild.md.
"""

from collections.abc import Sequence

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.sql.session import SqlSession

# A large table that was not vacuumed needs its visibility map, and any table needs statistics.
_RESET_STATEMENT = """
SELECT count(pg_stat_reset_single_table_counters(oid)) FROM pg_class
WHERE relkind IN ('r', 'm', 't') AND NOT relisshared AND relpersistence <> 't'
    AND CASE WHEN oid < 16384 THEN relname !~ '^pg_largeobject'
        ELSE pg_stat_get_mod_since_analyze(oid) > 0 AND pg_stat_get_ins_since_vacuum(oid)
                <= current_setting('autovacuum_vacuum_insert_threshold')::int
            AND EXISTS (SELECT FROM pg_statistic WHERE starelid = oid) END
"""


async def reset_vacuum_counters(sessions: Sequence[SqlSession]) -> None:
    """`sessions` are idle, and have written the rows. The first has run no tenant code."""
    if not sessions[0].is_superuser:
        return
    await gather_all(s.execute("SELECT pg_catalog.pg_stat_force_next_flush()") for s in sessions)
    await sessions[0].execute(_RESET_STATEMENT)
