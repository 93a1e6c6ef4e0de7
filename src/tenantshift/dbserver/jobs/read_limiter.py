"""Flow control of table data. Tenants' requests queue on the network behind what is in flight."""

import asyncio
import functools
import time

from tenantshift.concurrency.pacing import get_remaining_pause_seconds
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    TenantshiftError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.protocol.network import Network

WINDOW_BYTES_PER_SHARE = 256 * 1024
MIRROR_TIMEOUT_SECONDS = 3.0
_MIRRORED_WINDOW_FRACTION = 0.5
_TOLERATED_LAG_SECONDS = 0.003
_BACKOFF_FACTOR = 10
_MAX_BACKOFF_SECONDS = 1.0
_MAX_WINDOW_COUNT = 256

Mirrors = dict[str, set[str]]
"""By the read address of a sender's peer, the tables whose files there differ from the sender's."""


class _SenderWindow:
    def __init__(self, address: str) -> None:
        self.address = address
        self.bytes_in_flight = 0
        self.failure_count = 0
        self.last_read_seconds = 0.0
        self.last_read_ended_at = 0.0
        self.queue = asyncio.Lock()


def _select_window(windows: list[_SenderWindow]) -> _SenderWindow:
    """Return the emptiest window, except those whose last read was slower than another's.

    Such a read waited in a queue on its path, which tenants' requests may share. The backoff is
    proportional to that lag, so the queue stays short however many processes use the path.
    """
    now = asyncio.get_running_loop().time()
    durations = (item.last_read_seconds for item in windows if item.last_read_seconds)
    tolerated_seconds = min(durations, default=0.0) + _TOLERATED_LAG_SECONDS

    def is_available(window: _SenderWindow) -> bool:
        backoff_seconds = _BACKOFF_FACTOR * (window.last_read_seconds - tolerated_seconds)
        return now - window.last_read_ended_at >= min(backoff_seconds, _MAX_BACKOFF_SECONDS)

    available = filter(is_available, windows)
    return min(available, key=lambda item: (item.bytes_in_flight, item.last_read_ended_at))


class ReadLimiter:
    """A sliding window for each sender, shared by the jobs of a process."""

    def __init__(self) -> None:
        self._get_window = functools.lru_cache(_MAX_WINDOW_COUNT)(_SenderWindow)
        self._read_ended = asyncio.Event()

    async def read_tables(
        self,
        network: Network,
        address: str,
        request: ReadTables,
        pace: Pace,
        timeout_seconds: float,
        mirrors: Mirrors | None = None,
    ) -> list[bytes]:
        """Send `request` once a window of `pace` has room, and its reply would miss any pause.

        It goes to `address` or to one of `mirrors`, so a faster connection carries more reads. A
        mirror that fails is removed from `mirrors`. A read that gets no reply from `address` also
        fails those that wait, so a dead sender costs one timeout.
        """
        mirrors = {} if mirrors is None else mirrors
        sender = self._get_window(address)
        while True:
            window = await self._wait_for_room(sender, mirrors, request, pace)
            if window is sender:
                return await self._send_read(network, sender, request, timeout_seconds)
            try:
                return await self._send_read(network, window, request, MIRROR_TIMEOUT_SECONDS)
            except TenantshiftError:
                mirrors.pop(window.address, None)

    async def _wait_for_room(
        self, sender: _SenderWindow, mirrors: Mirrors, request: ReadTables, pace: Pace
    ) -> _SenderWindow:
        failure_count, tables = sender.failure_count, [item.table for item in request.ranges]
        async with sender.queue:
            while sender.failure_count == failure_count:
                usable = [key for key, differing in mirrors.items() if differing.isdisjoint(tables)]
                window = _select_window([sender, *map(self._get_window, usable)])
                share = pace.share * (_MIRRORED_WINDOW_FRACTION if usable else 1)
                pause_seconds = get_remaining_pause_seconds(time.time(), window.last_read_seconds)
                if window.bytes_in_flight >= WINDOW_BYTES_PER_SHARE * share:
                    self._read_ended.clear()
                    await self._read_ended.wait()
                    continue
                if pace.has_pauses and pause_seconds:
                    await asyncio.sleep(pause_seconds)
                if sender.failure_count == failure_count:
                    return window
        raise UnavailableError(f"an earlier ReadTables to {sender.address} got no reply")

    async def _send_read(
        self, network: Network, window: _SenderWindow, request: ReadTables, timeout_seconds: float
    ) -> list[bytes]:
        size = sum(item.size for item in request.ranges)
        window.bytes_in_flight += size
        sent_at = asyncio.get_running_loop().time()
        try:
            return await network.call(window.address, request, timeout_seconds)
        except (OutcomeUnknownError, UnreachableError):
            window.failure_count += 1
            raise
        finally:
            window.bytes_in_flight -= size
            window.last_read_ended_at = asyncio.get_running_loop().time()
            window.last_read_seconds = window.last_read_ended_at - sent_at
            self._read_ended.set()
