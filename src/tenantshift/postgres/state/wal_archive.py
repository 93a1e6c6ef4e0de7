"""Checks that a server archives its WAL. See journal/design/wal-archiving.md."""

import asyncio
import math

from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import MoveWaitingError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId

SWITCH_INTERVAL_SECONDS = 2.0
"""Each switch archives a whole segment, so the copies that arrive in this time share one."""
CONFIRMATION_TIMEOUT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.1
MAX_BACKLOG_SECONDS = 300
MAX_REMEMBERED_COPY_COUNT = 4096

_FLUSHED_SEGMENT_QUERY = "SELECT pg_walfile_name(pg_current_wal_flush_lsn() - 1)"
_OPEN_SEGMENT_QUERY = "SELECT pg_walfile_name(pg_current_wal_flush_lsn() + 1)"
_STATUS_QUERY = """
SELECT current_setting('archive_library') || current_setting('archive_command'), oldest_name,
    extract(epoch FROM now() - oldest_time)::float8,
    last_failed_time > coalesce(last_archived_time, '-infinity')
FROM pg_stat_archiver, (
    SELECT min(left(name, -6) COLLATE "C") oldest_name, min(modification) oldest_time
    FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready') waiting
"""
_SWITCH_QUERY = "SELECT pg_logical_emit_message(false, 'tenantshift', ''), pg_switch_wal()"


class WalArchiveMonitor:
    """Does nothing on a server with `archive_mode = off`, which only a restart can change.

    It also does nothing without a superuser, who alone can complete a segment.
    """

    def __init__(self, name: str, server: PostgresServer, problems: ProblemBoard) -> None:
        self._name = name
        self._server = server
        self._problems = problems
        self._is_enabled = False
        self._command: str | None = None
        self._switch_time = -math.inf
        self._failure: str | None = None
        self._segments: dict[CopyId, str] = {}  # the last one that each copy needs

    async def start(self) -> None:
        is_archived = await self._server.fetch_column("SHOW archive_mode") != ["off"]
        self._is_enabled = is_archived and self._server.capabilities.is_superuser

    async def check_archiver(self) -> str | None:
        """Report a failing archiver. Return the oldest file that waits for it."""
        if not self._is_enabled:
            return None
        ((command, oldest_name, age_seconds, has_failed),) = await self._server.fetch_rows(
            _STATUS_QUERY
        )
        if command != self._command:  # Only a complete segment shows whether it works.
            await self._server.execute(_SWITCH_QUERY)
            self._command = command
        self._set_failure(oldest_name and _describe_failure(command, age_seconds, has_failed))
        return str(oldest_name) if oldest_name else None

    async def confirm_copy(self, copy: CopyId) -> None:
        """Raise unless the archive has the WAL up to the first call for `copy`, and still works."""
        if not self._is_enabled:
            return
        if (segment := self._segments.get(copy)) is None:
            (segment,) = await self._server.fetch_column(_FLUSHED_SEGMENT_QUERY)
            self._segments[copy] = segment
            if len(self._segments) > MAX_REMEMBERED_COPY_COUNT:
                del self._segments[next(iter(self._segments))]
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + CONFIRMATION_TIMEOUT_SECONDS
        while get_time() < deadline:
            (open_segment,) = await self._server.fetch_column(_OPEN_SEGMENT_QUERY)
            oldest_name = await self.check_archiver()
            if self._failure:
                raise MoveWaitingError(self._failure)
            if segment < min(open_segment, oldest_name or open_segment):
                return
            if segment == open_segment and get_time() > self._switch_time + SWITCH_INTERVAL_SECONDS:
                self._switch_time = get_time()
                await self._server.execute(_SWITCH_QUERY)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise MoveWaitingError(f"server {self._name} has not archived WAL segment {segment} yet")

    def _set_failure(self, cause: str | None) -> None:
        self._failure = cause and f"WAL archiving fails on server {self._name}, because {cause}"
        problem = Problem(
            kind="wal_archiving_failing",
            message=f"{self._failure}, so no tenant moves there, and the sources of its latest "
            "arrivals keep their copies",
            next_step="see PostgreSQL's log, and repair the archive or archive_command",
            blocks_imports=True,
        )
        self._problems.set_problems("wal_archive", [problem] if cause else [])


def _describe_failure(command: str, backlog_seconds: float, has_failed: bool | None) -> str | None:
    """The result omits `command`, which may contain a secret."""
    if not command:
        return "archive_mode is on, but archive_command is empty"
    if has_failed:
        return "its last attempt failed"
    if backlog_seconds > MAX_BACKLOG_SECONDS:
        return f"a segment has waited for over {MAX_BACKLOG_SECONDS} s"
    return None
