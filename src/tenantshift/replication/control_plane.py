"""A member's connection to the orchestrators: heartbeats and configuration requests."""

import asyncio
import zlib
from collections.abc import Callable, Sequence
from random import Random
from typing import TypeVar

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import TRANSIENT_ERRORS, TenantshiftError, UnreachableError
from tenantshift.protocol.membership import (
    HEARTBEAT_INTERVAL_SECONDS,
    AssignmentReply,
    Heartbeat,
    RefreshAssignment,
    ServerAssignment,
)
from tenantshift.protocol.network import Dispatcher, Network, Request

REQUEST_TIMEOUT_SECONDS = 2.0
HEDGE_DELAY_SECONDS = 0.25
FIRST_RETRY_SECONDS = 0.05
SUSPICION_INTERVAL_FRACTION = 0.5
"""An orchestrator counts as unreachable once a primary's heartbeat has waited this much of an
interval. Until then, the failure of a member would stop the server's writes."""

AssignmentReplyT = TypeVar("AssignmentReplyT", bound=AssignmentReply)

logger = structlog.get_logger()


def merge_assignment(
    known: ServerAssignment | None, received: ServerAssignment
) -> ServerAssignment:
    """Combine the newest parts of both, because `received` may come from a stale orchestrator."""
    if known is None:
        return received
    if received.incarnation != known.incarnation:
        successor = replace(received, catalog=received.catalog or known.catalog)
        return successor if received.incarnation > known.incarnation else known
    is_stale = received.catalog is None or (
        known.catalog is not None
        and received.catalog.identity == known.catalog.identity
        and received.catalog.revision < known.catalog.revision
    )
    server_id = (known.server_id if is_stale else None) or received.server_id or known.server_id
    known, received = replace(known, server_id=server_id), replace(received, server_id=server_id)
    configuration = max(received.configuration, known.configuration, key=lambda c: c.order)
    if is_stale:
        server_count = max(known.server_count, received.server_count)
        return replace(known, configuration=configuration, server_count=server_count)
    return replace(received, configuration=configuration, forced_starts=known.forced_starts)


def _get_max_retry_delay(heartbeat: Heartbeat, error: TenantshiftError, random: Random) -> float:
    """After an outage, an orchestrator must reconnect with routers and primaries first.

    The standbys of a large region therefore spread their handshakes over three intervals.
    """
    if heartbeat.report.is_serving:
        return HEARTBEAT_INTERVAL_SECONDS
    if not (heartbeat.report.is_ready and isinstance(error, UnreachableError)):
        return heartbeat.interval_seconds
    extra_seconds = heartbeat.interval_seconds - HEARTBEAT_INTERVAL_SECONDS
    return HEARTBEAT_INTERVAL_SECONDS + random.uniform(2.0, 3.0) * extra_seconds


class ControlPlaneClient:
    """Passes every reply of an orchestrator to `receive_assignment`, in no particular order."""

    def __init__(
        self,
        network: Network,
        orchestrator_addresses: Sequence[str],
        build_heartbeat: Callable[[], Heartbeat],
        receive_assignment: Callable[[AssignmentReply], None],
    ) -> None:
        self._network = network
        self._addresses = list(orchestrator_addresses)
        self._build_heartbeat = build_heartbeat
        self._receive_assignment = receive_assignment
        self._wakeups = {address: Wakeup() for address in orchestrator_addresses}
        self._failed_addresses: set[str] = set()
        self._configured_addresses = frozenset(orchestrator_addresses)
        self._live_addresses: tuple[str, ...] = ()  # from the last reply to a heartbeat
        self.on_reachability_change: Callable[[], None] = lambda: None

    def is_reachable(self) -> bool:
        """Return False if the last heartbeats found no orchestrator that reaches the catalog."""
        return len(self._failed_addresses) < len(self._addresses)

    def presume_unreachable(self) -> None:
        """Distrust the earlier heartbeats, of which a standby's can be seconds old."""
        self._failed_addresses.update(self._addresses)
        self.report_change()

    def _record_reachability(self, address: str, *, is_reachable: bool) -> None:
        was_reachable = self.is_reachable()
        (self._failed_addresses.discard if is_reachable else self._failed_addresses.add)(address)
        if self.is_reachable() != was_reachable:
            self.on_reachability_change()

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        async def refresh_assignment(_: RefreshAssignment) -> None:
            self.report_change()

        dispatcher.register(RefreshAssignment, refresh_assignment)

    async def run(self) -> None:
        """Send heartbeats to every orchestrator until cancelled."""
        # Spreads the requests of a region's servers over its orchestrators.
        Random(self._build_heartbeat().server).shuffle(self._addresses)
        async with asyncio.TaskGroup() as tasks:
            for address in self._wakeups:
                tasks.create_task(self._send_heartbeats(address, tasks))

    def _observe_orchestrators(self, addresses: tuple[str, ...], tasks: asyncio.TaskGroup) -> None:
        """Also use the orchestrators that were added after this process started."""
        self._live_addresses = addresses
        for address in addresses:
            if address and address not in self._wakeups:
                self._addresses.append(address)
                self._failed_addresses.add(address)
                self._wakeups[address] = Wakeup()
                tasks.create_task(self._send_heartbeats(address, tasks))

    def _remove_orchestrator(self, address: str) -> None:
        self._record_reachability(address, is_reachable=False)
        self._addresses.remove(address)
        self._failed_addresses.remove(address)
        del self._wakeups[address]

    def report_change(self) -> None:
        """Send the next heartbeats at once."""
        for wakeup in self._wakeups.values():
            wakeup.notify()

    async def call(self, request: Request[AssignmentReplyT]) -> AssignmentReplyT:
        """Send an idempotent request, also to the next orchestrator if one fails or is slow."""
        remaining = list(self._addresses)
        calls: list[asyncio.Future[AssignmentReplyT]] = []
        try:
            while True:
                if remaining:
                    address = remaining.pop(0)
                    calls.append(self._network.call(address, request, REQUEST_TIMEOUT_SECONDS))
                # If several are slow, all are probably overloaded, and more copies would not help.
                timeout = HEDGE_DELAY_SECONDS * len(calls) ** 2 if remaining else None
                await asyncio.wait(calls, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                for call in [call for call in calls if call.done()]:
                    calls.remove(call)
                    if isinstance(call.exception(), TRANSIENT_ERRORS) and (calls or remaining):
                        continue
                    self._receive_assignment(call.result())
                    return call.result()
        finally:
            for call in calls:
                call.cancel()

    async def _send_heartbeat(self, address: str, heartbeat: Heartbeat) -> AssignmentReply:
        seconds = heartbeat.interval_seconds * SUSPICION_INTERVAL_FRACTION
        timer = asyncio.get_running_loop().call_later(
            seconds if heartbeat.report.is_serving else REQUEST_TIMEOUT_SECONDS,
            lambda: self._record_reachability(address, is_reachable=False),
        )
        try:
            return await self._network.call(address, heartbeat, REQUEST_TIMEOUT_SECONDS)
        finally:
            timer.cancel()

    async def _send_heartbeats(self, address: str, tasks: asyncio.TaskGroup) -> None:
        """Retry quickly only before the first reply, so that a fleet floods no orchestrator."""
        # Slightly different intervals keep the members of a fleet out of phase.
        name_hash = zlib.crc32(self._build_heartbeat().member.encode())
        interval_fraction = 1 - 0.1 * name_hash / 2**32
        delay_seconds, last_error_code = FIRST_RETRY_SECONDS, None
        random, has_reply = Random(f"{name_hash}/{address}"), False
        while address in self._configured_addresses or address in self._live_addresses:
            heartbeat = self._build_heartbeat()
            interval_seconds = heartbeat.interval_seconds * interval_fraction
            try:
                reply = await self._send_heartbeat(address, heartbeat)
            except TenantshiftError as error:
                if error.code != last_error_code:
                    logger.warning("heartbeat_failed", orchestrator=address, error=str(error))
                last_error_code = error.code
                is_refusal = not isinstance(error, TRANSIENT_ERRORS)
                self._record_reachability(address, is_reachable=is_refusal)
                self._addresses.sort(key=address.__eq__)  # `call` tries this address last.
                max_delay_seconds = _get_max_retry_delay(heartbeat, error, random)
                max_delay_seconds *= interval_fraction
                delay_seconds = (
                    max_delay_seconds if has_reply else min(delay_seconds * 1.25, max_delay_seconds)
                )
            else:
                delay_seconds, last_error_code = interval_seconds, None
                has_reply = True
                self._receive_assignment(reply)
                self._record_reachability(address, is_reachable=reply.is_catalog_reachable)
                self._observe_orchestrators(reply.orchestrator_addresses, tasks)
            await self._wakeups[address].wait(delay_seconds)
        self._remove_orchestrator(address)
