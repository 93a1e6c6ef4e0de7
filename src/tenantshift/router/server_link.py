"""Finds the primary of one stand-in server, without the control plane.

A write that is sent to a paused or isolated member has an unknown outcome, and cannot be retried.
So a link sends requests only to a member that has recently answered as the primary, and holds
them while an earlier request is stalled. See journal/design/router-failover.md.
"""

import asyncio
import functools
import math
from typing import Any

from tenantshift.protocol.data import ProbePrimary
from tenantshift.protocol.errors import (
    NotPrimaryError,
    OutcomeUnknownError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.protocol.network import Network, ReplyT, Request
from tenantshift.protocol.types import ServerEndpoint

CONFIRMATION_TTL_SECONDS = 0.5
STALL_TIMEOUT_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 0.05
PROBE_TIMEOUT_SECONDS = 3.0
SLOW_REPLY_WAIT_SECONDS = 0.25
"""Covers a TLS handshake. After each wait, a request is retried and its route is looked up."""
MAX_TIMER_LAG_SECONDS = 0.1
"""A later timer means that this process is short of CPU, so a missing reply proves nothing."""
FIRST_STANDBY_PROBE_DELAY_SECONDS = 2.5  # while the first connection is being made
STANDBY_PROBE_DELAY_SECONDS = 0.5
"""No standby replaces a silent primary sooner. Probing them earlier would triple the connections
and probes of a router that is merely short of CPU. See journal/design/connections.md."""


class StandbyProbePermit:
    """Lets one link of a router at a time connect to standbys against the catalog's answer.

    If many primaries are slow, more connections would add to a shortage of CPU. If they have
    failed, the next lookups name their successors.
    """

    def __init__(self) -> None:
        self._server = ""
        self._expiry_time = -math.inf

    def acquire(self, server: str) -> bool:
        if (now := asyncio.get_running_loop().time()) >= self._expiry_time:
            self._server, self._expiry_time = server, now + 2 * PROBE_TIMEOUT_SECONDS
        return server == self._server


class ServerLink:
    def __init__(
        self, network: Network, endpoint: ServerEndpoint, permit: StandbyProbePermit
    ) -> None:
        self._permit = permit
        self._network = network
        self._loop = asyncio.get_running_loop()
        self._endpoint = endpoint
        self._primary = endpoint.addresses[0] if endpoint.addresses else ""
        self._primary_version = (0, 0)  # (incarnation, generation)
        self._confirmed_until = -math.inf
        self._confirmed = asyncio.Event()
        self._is_suspected = False
        self._is_connecting = True  # until a primary has answered
        self._silent_since = math.inf
        self._probes_standbys = self._has_probing_request = False
        self._next_preparation_time = -math.inf
        self._next_probe_times: dict[str, float] = {}
        self._probe_failures: dict[str, str] = {}
        self._send_times: dict[asyncio.Future[Any], float] = {}
        self._is_stall_check_scheduled = False

    def update_endpoint(self, endpoint: ServerEndpoint) -> None:
        if endpoint is self._endpoint:
            return
        is_same_member = self._primary in endpoint.addresses[:1]
        if is_same_member and endpoint == self._endpoint:
            self._endpoint = endpoint  # A lookup has confirmed the primary.
            if self._is_suspected and not self._permit.acquire(endpoint.name):
                self._silent_since = self._loop.time()
            return
        if endpoint.incarnation != self._endpoint.incarnation:
            self._primary_version = (0, 0)
        self._endpoint = endpoint
        if (endpoint.incarnation, endpoint.generation) > self._primary_version:
            self._suspect_primary(probes_standbys=not is_same_member)

    def prepare_calls(self) -> None:
        """Connect and confirm the primary in the background, so that a call need not wait."""
        if (now := self._loop.time()) >= self._next_preparation_time:
            self._next_preparation_time = now + CONFIRMATION_TTL_SECONDS / 2
            self._send_probes()

    async def call(self, request: Request[ReplyT], timeout_seconds: float) -> ReplyT:
        """Send `request` to the primary at most once."""
        deadline = self._loop.time() + timeout_seconds
        if self._loop.time() > self._confirmed_until:
            await self._confirm_primary(timeout_seconds / 2)
        now = self._loop.time()
        future = self._network.call(self._primary, request, deadline - now)
        self._send_times[future] = now
        self._schedule_stall_check()
        try:
            reply = await future
        except (NotPrimaryError, UnreachableError, OutcomeUnknownError):
            is_timeout = self._loop.time() > deadline - PROBE_INTERVAL_SECONDS
            self._suspect_primary(probes_standbys=not is_timeout)
            raise
        finally:
            del self._send_times[future]
        if not self._is_suspected:
            self._confirmed_until = self._loop.time() + CONFIRMATION_TTL_SECONDS
        return reply

    async def _confirm_primary(self, max_seconds: float) -> None:
        """One request retries often, to repeat the probes. If all did, they would use the CPU."""
        self._send_probes()
        repeats_probes = self._probes_standbys and not self._has_probing_request
        self._has_probing_request |= repeats_probes
        seconds = PROBE_INTERVAL_SECONDS if repeats_probes else SLOW_REPLY_WAIT_SECONDS
        start_time = self._loop.time()
        deadline = start_time + min(seconds, max_seconds)
        try:
            async with asyncio.timeout_at(deadline):
                await self._confirmed.wait()
        except TimeoutError:
            if self._loop.time() > self._confirmed_until:
                self._suspect_slow_primary(start_time, deadline)
                raise UnavailableError(self._describe_failure()) from None
        finally:
            self._has_probing_request &= not repeats_probes

    def _describe_failure(self) -> str:
        causes = "; ".join(
            self._probe_failures.get(address, f"no reply from {address}")
            for address in self._endpoint.addresses
        )
        return f"server {self._endpoint.name} has no reachable primary: {causes or 'no members'}"

    def _suspect_slow_primary(self, wait_start_time: float, timer_due_time: float) -> None:
        now = self._loop.time()
        if now > timer_due_time + MAX_TIMER_LAG_SECONDS:
            self._silent_since = now
        elif self._silent_since == math.inf:
            self._silent_since = wait_start_time
        delay_seconds = (
            FIRST_STANDBY_PROBE_DELAY_SECONDS
            if self._is_connecting
            else STANDBY_PROBE_DELAY_SECONDS
        )
        self._suspect_primary(probes_standbys=now >= self._silent_since + delay_seconds)

    def _suspect_primary(self, *, probes_standbys: bool) -> None:
        self._probes_standbys |= probes_standbys
        self._is_suspected = True
        self._confirmed_until = -math.inf
        self._send_probes()

    def _send_probes(self) -> None:
        """Probe the last known primary, and the other members too once it is suspected."""
        now = self._loop.time()
        for address in self._endpoint.addresses:
            is_candidate = self._probes_standbys or address == self._primary
            if is_candidate and now >= self._next_probe_times.get(address, now):
                self._next_probe_times[address] = math.inf
                request = ProbePrimary(self._endpoint.name)
                probe = self._network.call(address, request, PROBE_TIMEOUT_SECONDS)
                probe.add_done_callback(functools.partial(self._finish_probe, address, now))

    def _finish_probe(
        self, address: str, send_time: float, probe: asyncio.Future[tuple[int, int]]
    ) -> None:
        self._next_probe_times[address] = self._loop.time() + PROBE_INTERVAL_SECONDS / 2
        if probe.cancelled():
            return
        if error := probe.exception():
            self._probe_failures[address] = str(error)
            is_refusal = self._loop.time() < send_time + PROBE_TIMEOUT_SECONDS / 2
            if is_refusal and address == self._primary and not self._probes_standbys:
                self._suspect_primary(probes_standbys=True)
        elif probe.result() >= self._primary_version:
            del self._next_probe_times[address]
            self._probe_failures.clear()
            self._accept_primary(address, probe.result())

    def _accept_primary(self, address: str, version: tuple[int, int]) -> None:
        if address != self._primary:
            message = f"the primary of server {self._endpoint.name} was replaced before it replied"
            for future in self._send_times:
                if not future.done():
                    future.set_exception(OutcomeUnknownError(message))
        self._primary, self._primary_version = address, version
        self._is_connecting = self._is_suspected = self._probes_standbys = False
        self._silent_since = math.inf
        self._confirmed_until = self._loop.time() + CONFIRMATION_TTL_SECONDS
        self._confirmed.set()
        self._confirmed.clear()

    def _schedule_stall_check(self) -> None:
        if not self._is_stall_check_scheduled:
            self._is_stall_check_scheduled = True
            due_time = self._loop.time() + STALL_TIMEOUT_SECONDS
            self._loop.call_at(due_time, self._check_for_stall, due_time)

    def _check_for_stall(self, due_time: float) -> None:
        """A frozen tenant stalls a request too. The probe then costs others one round trip."""
        self._is_stall_check_scheduled = False
        if self._send_times:
            self._schedule_stall_check()
            oldest_send_time = next(iter(self._send_times.values()))
            if self._loop.time() >= oldest_send_time + STALL_TIMEOUT_SECONDS:
                self._suspect_slow_primary(due_time - STALL_TIMEOUT_SECONDS, due_time)
