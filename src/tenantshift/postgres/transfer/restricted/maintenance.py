"""What a round's end computes from the rows, on a target whose agent is no superuser."""

import contextlib
from collections import deque
from collections.abc import Sequence

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.index_builds import IS_INDEPENDENT_OF_BUILD_TIME
from tenantshift.postgres.schema.settings import OwnerSettings, build_setting_statement
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.sql.session import SqlError, SqlSession

# A restore creates a view after those that it reads.
_ORDER_QUERY = "SELECT name FROM unnest(%s::text[]) name ORDER BY name::regclass::oid"
_INDEXES_QUERY = f"""
SELECT indexrelid::regclass::text FROM pg_index
WHERE indrelid = ANY(%s::regclass[]) AND NOT ({IS_INDEPENDENT_OF_BUILD_TIME}) ORDER BY indexrelid
"""


class TableMaintenance:
    """PostgreSQL runs each of these statements as the owner of its table."""

    def __init__(self, sessions: Sequence[SqlSession], settings: OwnerSettings) -> None:
        self._sessions = sessions
        self._setup = build_setting_statement(settings.statement_values, is_local=True)
        self._views: dict[str, bool] = {}  # whether each is populated
        self.reindexed_names: set[str] = set()
        self.unanalyzed_names: set[str] = set()

    def add_view(self, view: SqlTable) -> None:
        self._views[view.name] = view.size.is_populated

    async def run_tasks(self) -> None:
        session, views, self._views = self._sessions[0], self._views, {}
        for (name,) in await session.fetch_rows(_ORDER_QUERY, list(views)) if views else ():
            option = "" if views[name] else " WITH NO DATA"
            await session.execute(self._setup, f"REFRESH MATERIALIZED VIEW {name}{option}")
        if names := list(self.reindexed_names):
            self.reindexed_names.clear()
            for (name,) in await session.fetch_rows(_INDEXES_QUERY, names):
                await session.execute(self._setup, f"REINDEX INDEX {name}")
        remaining_names = deque(sorted(self.unanalyzed_names))
        self.unanalyzed_names.clear()

        async def analyze_tables(session: SqlSession) -> None:
            """An expression that fails here would also fail in autovacuum."""
            while remaining_names:
                with contextlib.suppress(SqlError):
                    await session.execute(self._setup, f"ANALYZE {remaining_names.popleft()}")

        await gather_all(map(analyze_tables, self._sessions[: len(remaining_names)]))
