"""Records which postmasters ran while the server was checked. A running one has no old disk.

While one of them still runs, an agent can take over without asking the catalog.
"""

import contextlib
from collections.abc import Mapping
from typing import Any

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_to_standby
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlSession

_TABLE = "tenantshift.running_instances"
_START_TIME_QUERY = "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8"
_FOLLOWER_QUERY = f"{_START_TIME_QUERY} FROM pg_stat_wal_receiver WHERE status = 'streaming'"
_SENDERS_QUERY = """
SELECT pid FROM pg_stat_replication JOIN pg_stat_activity a USING (pid)
WHERE datid IS NULL AND pg_stat_replication.state = 'streaming' ORDER BY pid
"""


async def _read_standby_starts(host: PrimaryHost, query: str) -> list[int]:
    async def read_start(parameters: Mapping[str, Any]) -> int | None:
        with contextlib.suppress(SessionLostError):
            async with connect_to_standby(parameters) as standby:
                return next((int(time) for (time,) in await standby.fetch_rows(query)), None)
        return None

    return [*filter(None, await gather_all(map(read_start, host.other_hosts.values())))]


async def has_running_instance(primary: SqlSession, host: PrimaryHost) -> bool:
    """Return whether `host`, or a standby with which it was compared, has kept running."""
    if not await primary.fetch_value("SELECT to_regclass(%s)", _TABLE):
        return False
    recorded = {start_time for (start_time,) in await primary.fetch_rows(f"TABLE {_TABLE}")}
    if await primary.fetch_value(_START_TIME_QUERY) in recorded:
        return True
    return not recorded.isdisjoint(await _read_standby_starts(host, _START_TIME_QUERY))


class RunningInstances:
    """Call this only once the generation's ledger is checked."""

    def __init__(self, server: PostgresServer, host: PrimaryHost) -> None:
        self._server = server
        self._host = host
        self._sender_pids: list[int] | None = None

    async def record_primary(self) -> None:
        await self._server.execute(
            f"CREATE TABLE IF NOT EXISTS {_TABLE} (start_time bigint NOT NULL)",
            f"INSERT INTO {_TABLE} {_START_TIME_QUERY} EXCEPT TABLE {_TABLE}",
        )

    async def record_standbys(self) -> None:
        """Replace the other rows with the streaming standbys, after any of them has connected."""
        pids = await self._server.fetch_column(_SENDERS_QUERY)
        if pids != self._sender_pids:
            start_times = await _read_standby_starts(self._host, _FOLLOWER_QUERY)
            await self._server.execute(
                f"DELETE FROM {_TABLE} WHERE start_time <> ({_START_TIME_QUERY})",
                f"INSERT INTO {_TABLE} SELECT unnest(ARRAY{start_times}::int8[])",
            )
            if len(start_times) >= min(len(pids), len(self._host.other_hosts)):
                self._sender_pids = pids
