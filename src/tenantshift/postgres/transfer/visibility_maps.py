"""Vacuums the tables whose index-only scans would otherwise be lost until autovacuum arrives."""

import asyncio
from collections import deque
from collections.abc import Collection, Sequence

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.import_pacer import ImportPacer

MIN_VACUUMED_PAGE_COUNT = 16
"""An index scan of a smaller table reads at most this many further pages."""
VACUUM_DELAYS_SECONDS = (0.0, 0.2, 0.5, 1.0)
"""Before each attempt. A table that is still unmarked afterwards waits for autovacuum."""
PACED_COST_DELAY = "2ms"
"""The default of autovacuum."""

_VISIBLE_TABLES_QUERY = f"""
SELECT oid FROM pg_class WHERE oid = ANY(%s::oid[]) AND relhasindex
    AND relallvisible >= {MIN_VACUUMED_PAGE_COUNT}
"""
_IS_MARKED_QUERY = """
SELECT FROM pg_catalog.pg_class
WHERE oid = pg_catalog.to_regclass(%s::text) AND (relallvisible > 0 OR relpages = 0)
"""
# A page is all-visible only once its rows' asynchronous commits have been flushed.
_FLUSH_STATEMENTS = (
    "SET LOCAL synchronous_commit = local",
    "SELECT pg_logical_emit_message(true, 'tenantshift', '')",
)
# Without index cleanup, it calls no function of the tenant.
_OPTIONS = "INDEX_CLEANUP off, TRUNCATE off, PROCESS_TOAST off"


async def find_visible_tables(session: SqlSession, oids: list[int]) -> set[int]:
    """Run on the source. Return those of `oids` that can have index-only scans."""
    return {oid for (oid,) in await session.fetch_rows(_VISIBLE_TABLES_QUERY, oids)}


async def _vacuum_table(session: SqlSession, name: str, pacer: ImportPacer) -> None:
    """Another session's older snapshot keeps VACUUM from marking any page, so it is repeated."""
    for delay_seconds in VACUUM_DELAYS_SECONDS:
        await asyncio.sleep(delay_seconds)
        async with pacer.admit_statement():
            await session.execute(f"VACUUM ({_OPTIONS}) {name}")
        if await session.fetch_rows(_IS_MARKED_QUERY, name):
            return


async def vacuum_tables(
    sessions: Sequence[SqlSession], names: Collection[str], pacer: ImportPacer
) -> None:
    """Run on the target, between two rounds."""
    remaining_names = deque(names)

    async def vacuum_remaining_tables(session: SqlSession) -> None:
        delay = PACED_COST_DELAY if pacer.has_traffic() else "0"
        await session.execute(f"SET vacuum_cost_delay = '{delay}'")
        while remaining_names:
            await _vacuum_table(session, remaining_names.popleft(), pacer)
        await session.execute("SET vacuum_cost_delay = 0")

    if remaining_names:
        await sessions[0].execute(*_FLUSH_STATEMENTS)
        await gather_all(map(vacuum_remaining_tables, sessions[: len(names)]))
