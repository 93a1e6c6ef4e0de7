"""Lets only standbys that cannot have diverged confirm the first commits after a promotion.

A diverged standby reports the end of its own WAL, which PostgreSQL takes as the confirmation of
each commit below it. Those are the commits that precede `LEAVE_FORK_SEGMENT`.
"""

from collections.abc import Collection

import structlog

from tenantshift.postgres.instance.settings import PeerStatuses, WalState
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.state.synchronous_standbys import parse_synchronous_standbys

SETTING = "synchronous_standby_names"
_MARKER = "tenantshift_promotion"
"""No standby has this name. It distinguishes a restriction from an operator's value."""
# PostgreSQL releases waiting commits only at a standby's next reply, which new WAL causes.
_REQUEST_REPLIES = (
    "SET LOCAL synchronous_commit = local",
    "SELECT pg_sleep(0.02), pg_logical_emit_message(true, 'tenantshift', '')",
)

logger = structlog.get_logger()


def list_undiverged_names(own: WalState, own_address: str, peers: PeerStatuses) -> list[str]:
    """Return the standbys that can get WAL beyond `own` only from the instance at `own_address`."""
    return [
        peer.name
        for peer, status in peers.items()
        if (wal := status.wal) and (wal.is_streaming or wal.is_waiting_for_wal)
        if wal.upstream_addresses <= {own_address} and wal.flush_lsn <= own.flush_lsn
    ]


async def restrict_quorum(
    session: SqlSession, configured: str, names: Collection[str] | None
) -> None:
    """Restrict the `configured` value to `names`, or not at all if that is None."""
    current = await session.fetch_value(f"SHOW {SETTING}")
    standbys = parse_synchronous_standbys(configured)
    if names is not None and standbys.quorum_size and (current == configured or _MARKER in current):
        items = ", ".join(f'"{name}"' for name in (_MARKER, *filter(standbys.may_include, names)))
        value = quote_literal(f"ANY {standbys.quorum_size} ({items})")
        await session.execute(f"ALTER SYSTEM SET {SETTING} = {value}")
    elif _MARKER in current:
        await session.execute(f"ALTER SYSTEM RESET {SETTING}")
    await session.execute("SELECT pg_reload_conf()")


async def end_restriction(session: SqlSession, current: str, follower_count: int | None) -> None:
    """`follower_count` standbys have the segment of the fork. It is None on a streaming standby,
    which inherits the setting with a clone or a rewind.
    """
    if _MARKER not in current:
        return
    try:
        if follower_count is None:
            await restrict_quorum(session, current, None)
        elif follower_count >= parse_synchronous_standbys(current).quorum_size:
            await restrict_quorum(session, current, None)
            await session.execute(*_REQUEST_REPLIES)
    except SqlError as error:
        logger.warning("quorum_restriction_not_ended", error=str(error))
