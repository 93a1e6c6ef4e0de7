"""Notices that a managed service's endpoint leads to another instance.

The agent's sessions, and the address that it has resolved, stay with the earlier instance for as
long as that runs.
"""

import contextlib

from tenantshift.postgres.sql.hosts import (
    STANDBY_TIMEOUT_SECONDS,
    PrimaryHost,
    connect_with_timeout,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.protocol.errors import NotPrimaryError
from tenantshift.protocol.postgres import START_TIME_EXPRESSION


async def check_endpoint(server: PostgresServer, host: PrimaryHost) -> None:
    """End the generation if a new connection reaches another start of a primary."""
    parameters = {name: value for name, value in host.parameters.items() if name != "hostaddr"}
    with contextlib.suppress(SessionLostError):  # The server may only lack a free connection.
        async with connect_with_timeout(parameters, STANDBY_TIMEOUT_SECONDS) as session:
            if await session.fetch_value(f"SELECT {START_TIME_EXPRESSION}") != server.start_time:
                server.close()
                raise NotPrimaryError(f"{host} leads to another instance")
