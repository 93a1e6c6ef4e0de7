"""The entry point of the library for applications."""

import asyncio
import contextlib
import os
import socket
import ssl
from collections.abc import AsyncIterator, Sequence

from tenantshift.protocol.environment import Environment
from tenantshift.protocol.routing import Unsubscribe
from tenantshift.router.router import Router
from tenantshift.runtime.rpc import TcpNetwork

UNSUBSCRIBE_TIMEOUT_SECONDS = 0.5


@contextlib.asynccontextmanager
async def connect_router(
    orchestrator_addresses: Sequence[str],
    data_token: str,
    *,
    name: str | None = None,
    tls: ssl.SSLContext | None = None,
) -> AsyncIterator[Router]:
    """Run a router for one region until the block exits. Connections open on first use."""
    with contextlib.closing(TcpNetwork(lambda: data_token, tls)) as network:
        name = name or f"{socket.gethostname()}-{os.getpid()}"
        router = Router(Environment(network), orchestrator_addresses, name)
        task = asyncio.create_task(router.run())
        try:
            yield router
        finally:
            task.cancel()
            await asyncio.wait([task])
            calls = (
                network.call(address, Unsubscribe(name), UNSUBSCRIBE_TIMEOUT_SECONDS)
                for address in orchestrator_addresses
            )
            await asyncio.gather(*calls, return_exceptions=True)
