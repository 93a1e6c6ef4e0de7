"""A backend counts toward its server's budget until `exit` is done, so that must always happen."""

import asyncio

import pytest
import uvloop

from tenantshift.gateway.data.backend import Backend


@pytest.mark.parametrize("iteration_count", range(8))
def test_backend_exits_if_its_connection_attempt_is_cancelled(iteration_count):
    """A cutover cancels it. uvloop can then call `connection_made`, but no `connection_lost`."""

    async def cancel_connection():
        loop, backend = asyncio.get_running_loop(), Backend(target=None, key=None)
        async with await loop.create_server(asyncio.Protocol, "127.0.0.1", 0) as server:
            address = server.sockets[0].getsockname()
            attempt = asyncio.create_task(loop.create_connection(lambda: backend, *address))
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            attempt.cancel()
            await asyncio.wait([attempt])
            backend.abort()
            await asyncio.wait_for(backend.exit, 5)

    uvloop.run(cancel_connection())
