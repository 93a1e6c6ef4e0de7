"""A server has two running primaries: one that was promoted, and the one that it superseded."""

import contextlib
from collections.abc import Mapping
from typing import Any

from tenantshift.postgres.fencing.closed_databases import OLD_LEDGER
from tenantshift.postgres.sql.hosts import (
    PrimaryHost,
    close_after_timeout,
    connect_with_timeout,
    read_history,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlSession
from tenantshift.postgres.state.ledger_store import read_identity
from tenantshift.postgres.state.standbys import STREAMING_STANDBY_CONDITION
from tenantshift.postgres.state.synchronous_standbys import parse_synchronous_standbys
from tenantshift.protocol.errors import NotPrimaryError

TIMEOUT_SECONDS = 8.0

_QUORUM_QUERY = """
SELECT current_setting('synchronous_standby_names'), count(*) FROM pg_stat_replication
WHERE sync_state IN ('sync', 'quorum')
"""
_FOLLOWERS_QUERY = (
    f"SELECT count(*) FROM pg_stat_get_wal_senders() w WHERE {STREAMING_STANDBY_CONDITION}"
)


async def count_followers(primary: SqlSession) -> int:
    return int(await primary.fetch_value(_FOLLOWERS_QUERY))


async def is_replaced(old: SqlSession, new: SqlSession, instance_count: int) -> bool:
    """Return whether the primary `old` can commit no more, and `new` can, and has its commits.

    Each commit is then on `new` or on one of its followers, which cannot be ahead of it.
    """
    with close_after_timeout(old, TIMEOUT_SECONDS), close_after_timeout(new, TIMEOUT_SECONDS):
        ((setting, synchronous_count),) = await new.fetch_rows(_QUORUM_QUERY)
        if synchronous_count < parse_synchronous_standbys(setting).quorum_size:
            return False
        ((setting, synchronous_count),) = await old.fetch_rows(_QUORUM_QUERY)
        other_count = instance_count - 2 - await count_followers(new)
        if max(synchronous_count, other_count) >= parse_synchronous_standbys(setting).quorum_size:
            return False
        old_identity, new_identity = await read_identity(old), await read_identity(new)
    return bool(old_identity and new_identity and old_identity.position <= new_identity.position)


async def list_rival_primaries(primaries: list[PrimaryHost]) -> list[PrimaryHost]:
    """Return the latest of `primaries`, and those that may have a commit which it lacks."""
    latest, *others = primaries
    count = 1 + len(latest.other_hosts)
    rivals = [p for p in others if not await is_replaced(p.session, latest.session, count)]
    return [latest, *rivals]


async def resolve_other_primary(
    server: PostgresServer, current: PrimaryHost, parameters: Mapping[str, Any]
) -> None:
    """Close an earlier primary to its direct clients, or end the generation for a later one."""
    with contextlib.suppress(SessionLostError):  # It is down, or a standby.
        async with connect_with_timeout(parameters, TIMEOUT_SECONDS) as other:
            system_identifier, timeline = await read_history(other)
            if system_identifier != current.system_identifier:
                return
            if timeline < current.timeline:
                await OLD_LEDGER.close_databases(other, timeline)
            elif timeline > current.timeline:
                async with server.borrow_session() as session:
                    if await is_replaced(session, other, 1 + len(current.other_hosts)):
                        server.close()
                        raise NotPrimaryError(f"a standby of {current} has been promoted")
