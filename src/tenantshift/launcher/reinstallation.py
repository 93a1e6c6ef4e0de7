"""Replaces the PostgreSQL instances of a sealed server. See journal/design/moves-on-a-quorum.md."""

import asyncio
import time
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all
from tenantshift.launcher.deployment import read_deployment
from tenantshift.launcher.instance_client import open_network
from tenantshift.launcher.layout import Layout
from tenantshift.launcher.postgres import list_instances
from tenantshift.launcher.state import StateDirectory
from tenantshift.postgres.instance.settings import (
    ChooseEndedIncarnation,
    Installation,
    InstanceStatus,
    ProbeInstance,
    ReinstallInstance,
)
from tenantshift.protocol.errors import TRANSIENT_ERRORS, InvalidRequestError, UnavailableError
from tenantshift.protocol.network import Network, ReplyT, Request

POLL_INTERVAL_SECONDS = 0.1
REPLY_TIMEOUT_SECONDS = 10.0
ABSENCE_SECONDS = 10.0
"""A majority continues without an instance that does not answer for this long."""
RESTART_TIMEOUT_SECONDS = 300.0
"""A required instance that does not answer for this long fails the hook."""


def _are_ready(statuses: Iterable[InstanceStatus], installation: Installation) -> bool:
    return all(s.is_ready and s.installation.satisfies_request(installation) for s in statuses)


class _Reinstallation:
    """`addresses` has the supervisors by name."""

    def __init__(
        self, network: Network, addresses: Mapping[str, str], requested: Installation
    ) -> None:
        self._network = network
        self._addresses = addresses
        self._requested = requested

    async def run(self) -> None:
        """Make one attempt for each set of instances that answer."""
        names: list[str] = []
        deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
        while True:
            try:
                statuses = await self._probe_majority()
                if list(statuses) != names:
                    request, names = await self._build_request(statuses), list(statuses)
                while not _are_ready(await self._call_all(names, request), request.installation):
                    deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
                return
            except TRANSIENT_ERRORS:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _call_all(self, names: Collection[str], request: Request[ReplyT]) -> list[ReplyT]:
        addresses = (self._addresses[name] for name in names)
        return await gather_all(
            self._network.call(address, request, REPLY_TIMEOUT_SECONDS) for address in addresses
        )

    async def _probe_majority(self) -> dict[str, InstanceStatus]:
        replies = await gather_all(map(self._probe_instance, self._addresses))
        statuses = {n: item for n, item in zip(self._addresses, replies, strict=True) if item}
        if len(statuses) <= len(self._addresses) // 2:
            absent = ", ".join(name for name in self._addresses if name not in statuses)
            raise UnavailableError(f"a reinstallation needs a majority, but {absent} is absent")
        return statuses

    async def _probe_instance(self, name: str) -> InstanceStatus | None:
        deadline = time.monotonic() + ABSENCE_SECONDS
        while time.monotonic() < deadline:
            try:
                return (await self._call_all([name], ProbeInstance()))[0]
            except TRANSIENT_ERRORS:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return None

    async def _build_request(self, statuses: Mapping[str, InstanceStatus]) -> ReinstallInstance:
        """An absent instance may have initialized an earlier attempt, so its number is skipped."""
        incarnation = self._requested.ended_incarnation
        number = max(await self._call_all(statuses, ChooseEndedIncarnation(incarnation)))
        installation = replace(self._requested, ended_incarnation=number)
        if not _are_ready(statuses.values(), installation):
            used_numbers = (status.installation.ended_incarnation for status in statuses.values())
            is_complete = len(statuses) == len(self._addresses)
            installation = replace(
                installation,
                ended_incarnation=max(number, max(used_numbers) + 1),
                initializer=None if is_complete else next(iter(statuses)),
            )
        return ReinstallInstance(installation, incarnation)


async def reinstall_instances(state: StateDirectory, name: str, installation: Installation) -> None:
    """Return once every instance that answers, and at least a majority, runs `installation`."""
    layout = Layout(read_deployment(state), state)
    addresses = {
        instance.name: layout.get_address(instance, "rpc")
        for server in layout.fleet.servers
        if server.name == name
        for instance in list_instances(layout, server)
    }
    if not addresses:
        raise InvalidRequestError(f"{name} is not a PostgreSQL server that `up` started")
    with open_network(state) as network:
        await _Reinstallation(network, addresses, installation).run()
