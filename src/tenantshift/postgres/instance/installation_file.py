"""Restores an instance's corrupt installation.json from a peer."""

import asyncio
from collections.abc import Awaitable, Callable

import structlog

from tenantshift.postgres.instance.settings import Installation, PeerStatuses

PROBE_INTERVAL_SECONDS = 2.0

logger = structlog.get_logger()


async def fetch_installation(
    system_identifier: int | None,
    peer_count: int,
    probe_peers: Callable[[], Awaitable[PeerStatuses]],
    has_file_changed: Callable[[], bool],
) -> Installation | None:
    """Wait for a peer with `system_identifier`, or return None once all have answered without it.

    Each installation has its own system identifier, so data from before a rebuild matches no peer.
    The result is also None once an operator has replaced the file.
    """
    while system_identifier and not has_file_changed():
        peers = await probe_peers()
        for status in peers.values():
            if status.system_identifier == system_identifier:
                return status.installation
        if len(peers) == peer_count:
            break
        logger.warning("installation_waits_for_peers", absent_count=peer_count - len(peers))
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
    return None
