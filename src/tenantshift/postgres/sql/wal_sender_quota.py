"""Keeps an agent's sessions from counting toward a database's `CONNECTION LIMIT`.

PostgreSQL counts a superuser's ordinary session, but not a WAL sender, which also runs SQL.
Streams and standbys need WAL senders too, so sessions beyond a quota are ordinary ones.
"""

import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

AVAILABLE_SENDERS_EXPRESSION = """
current_setting('max_wal_senders')::int - (
    SELECT count(*) FROM pg_stat_replication WHERE NOT starts_with(
        application_name, split_part(current_setting('application_name'), ' ', 1)))
"""
"""The WAL senders that are free or an agent's."""
SENDER_QUOTA_QUERY = f"""
SELECT ({AVAILABLE_SENDERS_EXPRESSION} - 1) / 2 FROM pg_database WHERE datconnlimit > 0
"""
"""It has an equal row for each database with a limit."""

_RESERVATION_QUERY = f"""{SENDER_QUOTA_QUERY} AND datname = %s
    AND (SELECT count(*) FROM pg_stat_replication) < current_setting('max_wal_senders')::int - 1
"""


class WalSenderQuota:
    def __init__(self, fetch_column: Callable[..., Awaitable[list[Any]]]) -> None:
        self._fetch_column = fetch_column
        self._reserved_count = 0

    async def reserve_sender(self, database: str, cleanup: contextlib.ExitStack) -> dict[str, str]:
        """Return extra parameters for one connection to `database` that lasts until `cleanup`."""
        quotas = await self._fetch_column(_RESERVATION_QUERY, database)
        if not quotas or self._reserved_count >= quotas[0]:
            return {}
        self._reserved_count += 1
        cleanup.callback(self._release_sender)
        return {"replication": "database"}

    def _release_sender(self) -> None:
        self._reserved_count -= 1
