"""Replaces the PostgreSQL instances of a sealed server."""

import asyncio
import time
from functools import partial

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.instance_client import open_network
from tenantshift.launcher.layout import Layout
from tenantshift.launcher.postgres import list_instances
from tenantshift.launcher.state import StateDirectory
from tenantshift.postgres.instance.settings import (
    ChooseEndedIncarnation,
    Installation,
    ReinstallInstance,
)
from tenantshift.protocol.errors import InvalidRequestError, TenantshiftError
from tenantshift.protocol.network import ReplyT, Request
from tenantshift.runtime.rpc import TcpNetwork

POLL_INTERVAL_SECONDS = 0.1
REPLY_TIMEOUT_SECONDS = 30.0
RESTART_TIMEOUT_SECONDS = 300.0
"""An instance that does not answer for this long fails the hook."""


async def _call_supervisor(network: TcpNetwork, address: str, request: Request[ReplyT]) -> ReplyT:
    deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS

    def raise_after_deadline(error: TenantshiftError) -> None:
        if time.monotonic() > deadline:
            raise error

    send_request = partial(network.call, address, request, REPLY_TIMEOUT_SECONDS)
    return await retry_transient_errors(send_request, raise_after_deadline)


async def _choose_ended_incarnation(
    network: TcpNetwork, addresses: list[str], query: ChooseEndedIncarnation
) -> int:
    """Wait for absent instances only if none answers."""
    calls = (network.call(address, query, REPLY_TIMEOUT_SECONDS) for address in addresses)
    replies = await asyncio.gather(*calls, return_exceptions=True)
    return max(
        [reply for reply in replies if isinstance(reply, int)]
        or await asyncio.gather(*(_call_supervisor(network, item, query) for item in addresses))
    )


async def reinstall_instances(state: StateDirectory, name: str, installation: Installation) -> None:
    """Return once the primary and every standby run `installation`."""
    layout = Layout(read_deployment(state), state)
    addresses = [
        layout.get_address(instance, "rpc")
        for server in layout.fleet.servers
        if server.name == name
        for instance in list_instances(layout, server)
    ]
    if not addresses:
        raise InvalidRequestError(f"{name} is not a PostgreSQL server that `up` started")
    query = ChooseEndedIncarnation(installation.ended_incarnation)
    with open_network(state) as network:
        ended_incarnation = await _choose_ended_incarnation(network, addresses, query)
        installation = Installation(ended_incarnation, installation.major_version)
        request = ReinstallInstance(installation, query.incarnation)
        while True:
            calls = (_call_supervisor(network, address, request) for address in addresses)
            statuses = await asyncio.gather(*calls)
            if all(
                status.is_ready and status.installation.satisfies_request(installation)
                for status in statuses
            ):
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
