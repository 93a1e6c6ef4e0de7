"""The entry point of the library for applications."""

import asyncio
import contextlib
import os
import socket
import ssl
from collections.abc import AsyncIterator, Sequence

from tenantshift.protocol.environment import Environment
from tenantshift.router.router import Router
from tenantshift.runtime.rpc import TcpNetwork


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
