"""Saves a standby's last WAL segment while it has no primary, and restores it after an overwrite.

A standby reconnects by itself, possibly before an agent has found that the primary is stale. It
then receives that segment again from its start.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import Any

import psycopg
import structlog
from psycopg.conninfo import conninfo_attempts_async

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.sql.hosts import connect_with_timeout
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SessionLostError, SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import LAUNCHED_SETTING

TIMEOUT_SECONDS = 8.0

_DIRECTORY, _PREFIX = "pg_stat_tmp", "tenantshift_wal_"  # Backups omit this directory.
# It has a row only once the standby has replayed all of its WAL.
_SEGMENT_QUERY = f"""
SELECT segment, concat_ws('_', '{_PREFIX}' || segment, lsn),
    EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')
FROM CAST(pg_last_wal_replay_lsn() - '0/0' AS int8) lsn,
    pg_size_bytes(current_setting('wal_segment_size')) size,
    LATERAL (SELECT max(name) segment FROM pg_ls_waldir() WHERE substr(name, 9) = upper(
        lpad(to_hex(lsn >> 32), 8, '0') || lpad(to_hex(lsn % 4294967296 / size), 8, '0'))) s
WHERE segment IS NOT NULL AND current_setting('{LAUNCHED_SETTING}', true) IS DISTINCT FROM 'on'
    AND EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
                AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))
"""
_SAVED_QUERY = f"""
SELECT name FROM pg_ls_dir('{_DIRECTORY}', true, false) name WHERE starts_with(name, '{_PREFIX}')
"""

logger = structlog.get_logger()


class WalSaver:
    def __init__(self) -> None:
        self._task: asyncio.Task[None] | None = None

    def start_saving(self, parameters: Mapping[str, Any]) -> None:
        """`parameters` list all instances. One that does not answer must not delay a takeover."""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(_save_segments(parameters))


async def _save_segments(parameters: Mapping[str, Any]) -> None:
    with contextlib.suppress(psycopg.Error):
        attempts = await conninfo_attempts_async({**parameters, "target_session_attrs": "standby"})
        if len(attempts) > 1:
            await gather_all(map(_save_segment, attempts))


async def _save_segment(parameters: Mapping[str, Any]) -> None:
    try:
        async with connect_with_timeout(parameters, TIMEOUT_SECONDS) as standby:
            for segment, name, is_streaming in await standby.fetch_rows(_SEGMENT_QUERY):
                if not is_streaming and (name,) not in await standby.fetch_rows(_SAVED_QUERY):
                    await _copy_file(standby, f"pg_wal/{segment}", f"{_DIRECTORY}/{name}", "-n")
    except SqlError as error:
        logger.warning("wal_segment_not_saved", error=str(error))
    except SessionLostError:
        pass  # It is down, or no standby.


async def restore_segment(standby: SqlSession) -> None:
    """Call this only while the standby cannot stream, and has WAL that its primary lacks."""
    for segment, name, _ in await standby.fetch_rows(_SEGMENT_QUERY):
        if (name,) in await standby.fetch_rows(_SAVED_QUERY):
            await _copy_file(standby, f"{_DIRECTORY}/{name}", f"pg_wal/{segment}", "-f")


async def discard_segments(instance: SqlSession) -> None:
    if await instance.fetch_rows(_SAVED_QUERY):
        await _run_program(instance, f"rm -f {_DIRECTORY}/{_PREFIX}*")


async def _copy_file(instance: SqlSession, source: str, target: str, move_flag: str) -> None:
    """The copy is atomic and durable. Both agents may make it at once."""
    await _run_program(
        instance,
        f"copy={target}.$$; cmp -s {source} {target} || "
        f"{{ cp {source} $copy && sync $copy && mv {move_flag} $copy {target} && "
        f"sync $(dirname {target}); }}; status=$?; rm -f $copy; exit $status",
    )


async def _run_program(instance: SqlSession, program: str) -> None:
    await instance.execute(f"COPY (SELECT WHERE false) TO PROGRAM {quote_literal(program)}")
