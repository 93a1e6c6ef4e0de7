"""Counts the files that a crash during CREATE or DROP DATABASE leaves behind.

PostgreSQL never removes such a directory. Neither does an agent: a damaged `pg_database` would
make a tenant's only copy look the same.
"""

import structlog

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import Footprint

MAX_LISTED_DIRECTORIES = 5

DATA_DIRECTORIES = """(
    SELECT 'base' UNION ALL
    SELECT concat('pg_tblspc/', oid, '/PG_', current_setting('server_version_num')::int / 10000,
                  '_', catalog_version_no)
    FROM pg_tablespace, pg_control_system() WHERE oid >= 16384) parents(parent)"""
"""The parents of databases' directories. A tablespace's own directory can have other entries."""
_DIRECTORIES_QUERY = f"""
SELECT parent || '/' || name FROM {DATA_DIRECTORIES}, pg_ls_dir(parent, true, false) name
WHERE name ~ '^[0-9]+$' AND name NOT IN (SELECT oid::text FROM pg_database)
"""
_FOOTPRINTS_QUERY = """
SELECT path, 1 + count(name), coalesce(sum((pg_stat_file(path || '/' || name, true)).size), 0)::int8
FROM unnest(%s::text[]) path LEFT JOIN pg_ls_dir(path, true, false) name ON true GROUP BY path
"""

logger = structlog.get_logger()


class OrphanDirectories:
    """A crash ends the generation, so a directory that appears later is a CREATE in progress."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._footprints: dict[str, Footprint] | None = None  # by path

    def get_footprint(self) -> Footprint:
        return sum((self._footprints or {}).values(), Footprint())

    async def refresh(self) -> None:
        """Measure the directories at the first call, and later forget those that are removed."""
        if self._footprints == {} or not self._server.capabilities.is_superuser:
            return
        paths = await self._server.fetch_column(_DIRECTORIES_QUERY)
        if self._footprints is None:
            rows = await self._server.fetch_rows(_FOOTPRINTS_QUERY, paths) if paths else []
            self._footprints = {path: Footprint(*sizes) for path, *sizes in rows}
            if paths:
                logger.warning("orphan_directories_found", paths=paths)
        self._footprints = {path: item for path, item in self._footprints.items() if path in paths}

    def list_problems(self, file_budget: int, used_count: int) -> list[Problem]:
        """The files are a problem once they outnumber those that the budget still allows."""
        file_count, server = self.get_footprint().file_count, self._server
        if not self._footprints or file_count < file_budget - used_count:
            return []
        paths = ", ".join(sorted(self._footprints)[:MAX_LISTED_DIRECTORIES])
        return [
            Problem(
                kind="orphan_directories",
                message=f"{file_count} files of PostgreSQL at {server.host}:{server.port} belong "
                f"to no database, and count against {file_budget=}: {paths}",
                next_step="run CHECKPOINT, and remove those directories on each instance",
            )
        ]
