"""Ends the transactions of clients whose host has vanished, so that their locks are released.

Linux sends no keepalive while data is unacknowledged, and retransmits that for about 15 minutes.
`tcp_user_timeout` would also end the session of a healthy client that is not reading.
"""

import asyncio
import ipaddress
import struct
from collections.abc import Callable, Container

import structlog

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError

RETRY_INTERVAL_SECONDS = 300.0
MIN_RETRANSMISSION_COUNT = 7
"""Linux doubles its timeout from at least 0.2 s, so that many take 25 s or more."""
GATEWAY_RETRANSMISSION_COUNT = 5
"""That many take 6 s or more. The gateway's clients reconnect, and would wait for their locks."""

_TRANSACTIONS_QUERY = """
SELECT host(client_addr), client_port, pid FROM pg_stat_activity
WHERE client_port > 0 AND xact_start < now() - interval '5s' AND backend_type = 'client backend'
"""
_SOCKETS_QUERY = """
SELECT fields[1], fields[2], fields[3]
FROM unnest(ARRAY['/proc/net/tcp', '/proc/net/tcp6']) path, regexp_matches(
    pg_read_file(path, 0, 1 << 26, true),
    ':' || lpad(upper(to_hex(current_setting('port')::int)), 4, '0')
        || ' ([0-9A-F]+):([0-9A-F]+) [^ ]+ [^ ]+ 01:[^ ]+ ([0-9A-F]+) ', 'g') fields
"""
# Ending a wait for the standbys would make a commit visible that a promotion can undo.
_TERMINATE_BACKEND = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE pid = %s AND client_port = %s AND wait_event_type = 'Client'
"""

logger = structlog.get_logger()


def _parse_address(text: str) -> bytes:
    """The kernel prints 32-bit words. No address of a big-endian host will match."""
    words = struct.unpack(f">{len(text) // 8}I", bytes.fromhex(text))
    return struct.pack(f"<{len(words)}I", *words)


async def terminate_lost_clients(
    server: PostgresServer, list_gateway_pids: Callable[[], Container[int]]
) -> None:
    """`list_gateway_pids` returns the backends of gateways that no longer renew their quotas."""
    if not server.capabilities.is_superuser:
        return
    pids = {
        (ipaddress.ip_address(host).packed, port): pid
        for host, port, pid in await server.fetch_rows(_TRANSACTIONS_QUERY)
    }
    try:
        sockets = await server.fetch_rows(_SOCKETS_QUERY) if pids else []
    except SqlError as error:  # A security policy can deny access to /proc.
        logger.warning("client_sockets_not_read", error=str(error))
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        return
    gateway_pids = list_gateway_pids()
    for address, port, retransmission_count in sockets:
        pid = pids.get((_parse_address(address), int(port, 16)))
        is_gateway = pid and pid in gateway_pids
        limit = GATEWAY_RETRANSMISSION_COUNT if is_gateway else MIN_RETRANSMISSION_COUNT
        if pid and int(retransmission_count, 16) >= limit:
            logger.warning("lost_client_terminated", pid=pid, client_port=int(port, 16))
            await server.fetch_rows(_TERMINATE_BACKEND, pid, int(port, 16))
