"""Chooses the standby on which each tenant is read, and renews the right to read it there."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from dataclasses import replace

import msgspec

from tenantshift.concurrency.periodic import PeriodicTask
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.gateway.interface import StandbyReaders, TenantTarget, get_boot_time
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.gateways import RenewStandbyReads, StandbyLag, StandbyReadsReply
from tenantshift.protocol.types import CopyId, ServerEndpoint

RENEWAL_INTERVAL_SECONDS = 0.4
RENEWAL_TIMEOUT_SECONDS = 1.0
POLL_INTERVAL_SECONDS = 0.02
FAILURE_SECONDS = 5.0
"""A tenant avoids a standby for this long after a backend's login there has failed."""
RETURN_LAG_FRACTION = 0.5
"""A tenant starts to use a standby only within this part of the limit, so that it does not flap."""


class StandbyLease:
    """Implements `interface.StandbyAccess`, and `LeaseState` for the standbys' backends."""

    def __init__(self, primary: TenantTarget, readers: StandbyReaders) -> None:
        self.primary = primary
        self.readers = readers
        self.copy = CopyId(primary.tenant, primary.location.epoch)
        self.is_closed = False
        self.first_reply = asyncio.Event()
        self._standby: tuple[str, int, int] | None = None
        self._target: TenantTarget | None = None
        self._fresh_until = self._granted_until = 0.0
        self._avoided_until: dict[tuple[str, int], float] = {}

    @property
    def expiry(self) -> float:
        return min(self._granted_until, self.primary.lease.expiry)

    @property
    def start_deadline(self) -> float:
        return self.expiry

    async def wait_until_valid(self) -> None:
        while self.expiry < get_boot_time():
            if self.is_closed:
                raise UnavailableError(f"copy {self.copy} can no longer be read on a standby")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def close(self) -> None:
        self.is_closed = True
        self.first_reply.set()

    def get_target(self) -> TenantTarget | None:
        return self._target if get_boot_time() < min(self._fresh_until, self.expiry) else None

    def report_failure(self, target: TenantTarget) -> None:
        address = target.location.host, target.location.port
        self._avoided_until[address], self._fresh_until = get_boot_time() + FAILURE_SECONDS, 0.0

    def apply_reply(self, reply: StandbyReadsReply, is_granted: bool, start_time: float) -> None:
        """`start_time` is that of the request, so every duration counts from before the reply."""
        was_fresh, self._fresh_until = self._fresh_until > start_time, 0.0
        if is_granted:
            self._granted_until = start_time + reply.duration_seconds
        if not is_granted or self.copy in reply.draining_copies:
            return
        if standby := self._choose_standby(reply.standbys, was_fresh):
            self._fresh_until = start_time - standby.lag_seconds + self.readers.max_lag_seconds
            if self._standby != (identity := (standby.host, standby.port, standby.start_time)):
                host, port, start = self._standby = identity
                location = msgspec.structs.replace(
                    self.primary.location, host=host, port=port, start_time=start
                )
                self._target = replace(self.primary, location=location, lease=self, is_standby=True)

    def _choose_standby(self, standbys: list[StandbyLag], was_fresh: bool) -> StandbyLag | None:
        now, max_lag_seconds, candidates = get_boot_time(), self.readers.max_lag_seconds, []
        for item in standbys:
            if self._avoided_until.get((item.host, item.port), -math.inf) < now:
                is_current = was_fresh and self._standby == (item.host, item.port, item.start_time)
                if is_current and item.lag_seconds < max_lag_seconds:
                    return item
                if item.lag_seconds < max_lag_seconds * RETURN_LAG_FRACTION:
                    candidates.append(item)
        return max(candidates, key=lambda c: hash((self.copy, c.host, c.port)), default=None)


class StandbyLeases:
    """The leases of one run of a primary."""

    def __init__(
        self,
        start_time: int,
        get_endpoint: Callable[[], ServerEndpoint],
        call_agent: Callable[[RenewStandbyReads, float], Awaitable[StandbyReadsReply]],
    ) -> None:
        self._start_time = start_time
        self._get_endpoint = get_endpoint
        self._call_agent = call_agent
        self._leases: set[StandbyLease] = set()
        self._wakeup = Wakeup()

    def build_task(self) -> PeriodicTask:
        name = f"renewing the standby reads of {self._get_endpoint().name}"
        return PeriodicTask(name, RENEWAL_INTERVAL_SECONDS, self._renew, wakeup=self._wakeup)

    def open_lease(self, primary: TenantTarget, readers: StandbyReaders) -> StandbyLease:
        self._leases.add(lease := StandbyLease(primary, readers))
        self._wakeup.notify()
        return lease

    def close(self) -> None:
        for lease in self._leases:
            lease.close()

    async def _renew(self) -> None:
        while not self._leases:
            await self._wakeup.wait()
        busy_leases = {item for item in self._leases if item.readers.has_open_transaction(item)}
        for lease in self._leases - busy_leases:
            if not lease.readers.is_current(lease):
                lease.close()
                self._leases.remove(lease)
        if not (leases := list(self._leases)):
            return
        endpoint, start_time = self._get_endpoint(), get_boot_time()
        request = RenewStandbyReads(
            self._start_time,
            [lease.copy for lease in leases],
            [lease.copy for lease in busy_leases],
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )
        with contextlib.suppress(TenantshiftError):
            reply = await self._call_agent(request, RENEWAL_TIMEOUT_SECONDS)
            granted_copies = set(reply.granted_copies)
            for lease in leases:
                lease.apply_reply(reply, lease.copy in granted_copies, start_time)
        for lease in leases:
            lease.first_reply.set()
